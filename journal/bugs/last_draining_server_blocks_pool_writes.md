# The end of a whole pool's drain blocks its new files

**Found by.** An independent tester (a model).

**Symptom.** Writes to new files waited from the end of the last but one server's drain until the end of the last one's.

**Cause.** Other pools were used only once no undrained target was left, but a write needs two failure domains.

**Fix.** A pool also counts as retired once all its servers are draining, and those that are not drained yet share one failure domain.

**Test.** `new_files_of_a_pool_are_written_while_its_last_server_drains`, which failed without the fix.

**Cost.** None.
