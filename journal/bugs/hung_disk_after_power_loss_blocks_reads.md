# One hung disk after a reboot of the cluster blocks reads (open)

**Found by.** An independent tester (a model).

**How it showed.** All machines rebooted, by a power loss or after a clean stop, and one of eight disks then hung. An open file and one
closed 1 s earlier were still unreadable after 325 s, although each object had an intact copy. A file closed 15 s earlier was readable.

**Cause.** `crates/planning/src/trust.rs` awaits a pending disk without a timeout. That is the cost of 79959e35: continuing without the disk
[lost synced writes](late_disk_loses_synced_write.md).

**Fix.** Not fixed. The server can be restarted without that target, which needs a reboot while a thread waits for the disk.

**Test.** The expected-failure test `hung_disk_after_power_loss_blocks_reads`. It blocks the target's `open` with a file lease; the tester
used a hung loop device.
