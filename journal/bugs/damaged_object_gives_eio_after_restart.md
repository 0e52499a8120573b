# Intact bytes gave `EIO` while the primary of a damaged object caught up

**Found by.** An independent tester (a model).

**How it showed.** An object had one lost block, and the server of its complete copy restarted beside a writer. Reads failed until the
catch-up ended.

**Cause.** Any damaged range counted as proof that the incomplete members could not complete each other.

**Fix.** Only the range that a fruitless catch-up of the primary records is such a proof, and each new epoch clears it.

**Test.** `reads_of_a_damaged_object_wait_while_its_restarted_primary_catches_up`.

**Cost.** None.
