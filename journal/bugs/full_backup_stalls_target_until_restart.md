# A full backup target stalls until its server restarts

**Found by.** An independent tester (a model).

**Symptom.** 200 open files with a copy on a disk of 512 MiB each got one write of 3.8 MiB. That target took them until its file system had no block
left. It stayed `TARGET_STALLED` after all files were deleted. With `capacity_bytes = "300M"`, a target stored 739 MiB.

**Cause.** A primary learns `is_full` only from the acknowledgements of the same object (`replication/src/progress.rs`), so
an idle object has an old value. The backup admits the write (`admit_data`), which then waits in `retry_while_full`
(`engine/src/disk/space/reserved_file.rs`). Deletions wait behind it.

**Fix.** A server applies each acknowledgement's `is_full` to all its primaries. The engine sets aside a write that would fill the file system, deletions pass
or cancel it, and the controller sends them to a full target that counts as stalled. [The decision](../full-targets.md) has the options.

**Tests.** `idle_files_do_not_each_write_once_more_to_a_full_backup`, `a_write_that_would_fill_the_file_system_blocks_only_its_replica` and
`a_deletion_cancels_the_blocked_writes_of_its_replica`.

**Cost.** A server's first write to a backup that was full waits for up to 100 ms.
