# A failed disk that served the only copy blocks the returned copy

**Found by.** An independent tester (a model).

**How it showed.** One of two failure domains was stopped, and the other's disk then failed. After the stopped servers had returned with
every acknowledged write, reads still waited, and nothing was rebuilt. Version 0.3.0 has it too.

**Cause.** The objects have a read-only write set with only that disk, which the next epoch must fence. `WriteSet::needs_fence` waives that
only after a registration, a removal or a loss, and a failed disk answers no fence.

**Fix.** The fence is waived 12 s after the failure, which outlasts the fence against late write-backs. An unproven copy still awaits the failed disk, until `server declare-lost`. An earlier attempt that waited only for a page lease was left out for those two gaps. See [the health of objects](../object-health.md).

**Test.** `a_returned_copy_serves_reads_after_the_disk_of_the_lone_copy_has_failed`.
