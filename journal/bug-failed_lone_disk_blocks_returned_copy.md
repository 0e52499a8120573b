# A failed disk that served the only copy blocks the returned copy (open)

**Found by.** An independent tester (a model).

**How it showed.** One of two failure domains was stopped, and the other's disk then failed. After the stopped servers had returned with
every acknowledged write, reads still waited, and nothing was rebuilt. Version 0.3.0 has it too.

**Cause.** The objects have a read-only write set with only that disk, which the next epoch must fence. `WriteSet::needs_fence` waives that
only after a registration, a removal or a loss, and a failed disk answers no fence.

**Fix.** Not fixed, and nothing was built. The state machine evaluates that rule, but a disk's failure is only in the leader's memory, so
it would need a new command and record, and a wait for the disk's leases. For an open file, reads may also have seen unacknowledged writes
on that disk, which can return after a restart. The wait ends once the server starts with an empty disk, as `TARGET_FAILED` advises.

**Test.** The expected-failure test `failed_lone_disk_blocks_returned_copy`. It fails the target with a file size limit; the tester shut
down its file system.
