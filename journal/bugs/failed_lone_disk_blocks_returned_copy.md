# A failed disk that served the only copy blocks the returned copy (open)

**Found by.** An independent tester (a model).

**How it showed.** One of two failure domains was stopped, and the other's disk then failed. After the stopped servers had returned with
every acknowledged write, reads still waited, and nothing was rebuilt. Version 0.3.0 has it too.

**Cause.** The objects have a read-only write set with only that disk, which the next epoch must fence. `WriteSet::needs_fence` waives that
only after a registration, a removal or a loss, and a failed disk answers no fence.

**Fix.** Not fixed. In one attempt, the leader waived the fence of a read-only write set once all of its disks had been failed for longer
than a page lease, and told the next primary so in the configuration. The saved history supplied the tail that reads had seen, and a
standby could form the next read-only write set. That passed an in-memory test for an open and a sealed file, which failed without it. It was
left out because it changes a safety rule. A later reading of the source found two gaps. The wait does not cover the fence against late
write-backs, which outlasts a page lease. And an open file's restarted copy is unproven, so its activation would still await the failed disk.
The wait ends once the server starts with an empty disk, as `TARGET_FAILED` advises.

**Test.** The expected-failure test `failed_lone_disk_blocks_returned_copy`. It fails the target with a file size limit; the tester shut
down its file system.
