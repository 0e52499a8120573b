# Servers got each other's IDs in a restore

**Found by.** An independent tester (a model).

**How it showed.** Servers that had joined after the backup were renumbered, so `-o 4,5` named other machines.

**Cause.** No disk stored its IDs.

**Fix.** Each disk's label has its server's and its own ID, and the counts of both. Unknown IDs get placeholder records.

**Test.** `servers_that_joined_after_the_backup_are_awaited_and_keep_their_ids`.

**Cost.** None.
