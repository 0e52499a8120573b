# A file in a restore or restripe waited for a dead server after a power loss

**Found by.** An independent tester (a model).

**How it showed.** Reads hung although nobody had written the file.

**Cause.** A rebooted disk was trusted alone only if the history could not grow, and a fill makes it grow.

**Fix.** A sealed file suffices, since lost fills are repeated from the backing. That has three consequences for a disk that did lose
some. The controller asks again in each epoch whether an object is filled. The end of a fill deletes the [record of the seal's
end](closed_files_hang_after_power_loss.md). And the other copy, whose commits the history then lacks, counts as missing when it
returns; before, it would have blocked every epoch.

**Test.** `the_fill_of_a_sealed_file_continues_on_one_restarted_disk`, with and without a rollback.

**Cost.** One more call for each filled object in each new epoch.
