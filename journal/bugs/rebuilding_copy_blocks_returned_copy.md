# A copy that was being rebuilt blocked the returned complete copy

**Found by.** An independent tester (a model).

**Symptom.** On two servers, the source of a damaged object's rebuild crashed, and then the other server. After the source's return, reads waited.

**Cause.** A regression of [the fix for partial copies](partial_copy_blocks_reads_without_spare.md). Any damaged range let an incomplete
member form the read-only write set, which the next epoch had to fence.

**Fix.** That condition is removed.

**Test.** `an_incomplete_copy_does_not_block_the_return_of_its_damaged_source`.

**Cost.** Reads wait again while that source is down.
