# An empty file moves to a pool that cannot take its writes

**Found by.** An independent tester (a model).

**Symptom.** `migrate -p` of an empty file with two parities to a pool of two servers succeeded, and the first write hung.

**Cause.** Only the placement of existing replicas could fail a move.

**Fix.** The move of a file without objects aborts if the pool has fewer failure domains than its code or its writes need.

**Test.** `an_empty_file_does_not_move_to_a_pool_in_which_it_cannot_be_written`, which failed without the fix.

**Cost.** None.
