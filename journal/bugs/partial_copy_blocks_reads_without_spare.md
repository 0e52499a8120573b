# Without a spare domain, reads of partial copies wait

**Found by.** An independent tester (a model).

**How it showed.** Both copies of an open file were rebuilt from a source with one bad block. After the crash of one of the two servers,
reads of intact bytes waited. After its removal they still waited, where they had failed with `EIO` before the
[retries on partial copies](damaged_object_gives_eio_in_failover.md).

**Cause.** A read-only write set needs a complete member, so no failover is planned.

**Fix.** An incomplete member may form a read-only write set if no remaining replica is complete.
The fencing rules are unchanged.

While the damaged source is down, the [object's health](../object-health.md) tells a finished partial copy from one that is being rebuilt.
Admitting both [blocked the returned source](rebuilding_copy_blocks_returned_copy.md). The test is
`a_partial_copy_serves_reads_while_its_damaged_source_is_down`.

**Test.** Seen failing without the fix: `a_partial_copy_serves_its_intact_bytes_without_a_spare`. The regression has
`lost_bytes_give_an_error_after_the_removal_of_a_partial_copy_without_a_spare`.

**Cost.** As with a complete lone copy, later epochs must fence that member. If it fails before the other server returns, reads wait for it,
even if it was still being rebuilt from the other partial copy.
