# Without a spare domain, reads of partial copies wait (open)

**Found by.** An independent tester (a model).

**How it showed.** Both copies of an open file were rebuilt from a source with one bad block. After the crash of one of the two servers,
reads of intact bytes waited. After its removal they still waited, where they had failed with `EIO` before the
[retries on partial copies](bug-damaged_object_gives_eio_in_failover.md).

**Cause.** A read-only write set needs a complete member, so no failover is planned.

**Fix.** Only the regression is fixed: a route with a lost member reports no partial copy, so calls fail as before. One attempt allowed a
read-only write set of an incomplete member if the object is damaged or has no complete copy. That passed an in-memory test, which failed
without it. It was left out because later epochs must fence that member, and there was no time for a review or a run on real processes.

**Test.** `lost_bytes_give_an_error_after_the_removal_of_a_partial_copy_without_a_spare`, and the expected-failure test `partial_copy_blocks_reads_without_spare`.
