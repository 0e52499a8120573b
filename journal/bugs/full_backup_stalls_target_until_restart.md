# A full backup target stalls until its server restarts (open)

**Found by.** An independent tester (a model).

**Symptom.** 200 open files with a copy on a disk of 512 MiB each got one write of 3.8 MiB. That target took them until its file system had no block
left. It stayed `TARGET_STALLED` after all files were deleted. With `capacity_bytes = "300M"`, a target stored 739 MiB.

**Cause,** as read from the source. A primary learns `is_full` only from the acknowledgements of the same object (`replication/src/progress.rs`), so
an idle object has an old value. The backup admits the write (`admit_data`), which then waits in `retry_while_full`
(`engine/src/disk/space/reserved_file.rs`). Deletions wait behind it.

**Open:** no fix attempted yet.

**Test.** The expected-failure test `full_backup_stalls_target_until_restart`.
