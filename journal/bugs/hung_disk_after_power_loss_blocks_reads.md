# One hung disk after a reboot of the cluster blocks reads

**Found by.** An independent tester (a model).

**How it showed.** All machines rebooted, by a power loss or after a clean stop, and one of eight disks then hung. An open file and one
closed 1 s earlier were still unreadable after 325 s, although each object had an intact copy. A file closed 15 s earlier was readable.

**Cause.** `crates/planning/src/trust.rs` awaits a pending disk without a timeout. That is the cost of 79959e35: continuing without the disk
[lost synced writes](late_disk_loses_synced_write.md).

**Fix.** `server declare-lost` ends the wait without a restart. No timeout can: nothing distinguishes this disk from a late one that has the only copy of a synced write. See [the health of objects](../object-health.md).

**Test.** `a_disk_that_hangs_after_a_power_loss_blocks_reads_only_until_it_is_declared_lost`.
