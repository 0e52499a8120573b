# A full file system failed healthy targets

**Found by.** An independent tester (a model).

**How it showed.** Targets that shared a file system, or whose file system another program filled, failed until a restart. Their data was
unreadable, and `status` advised replacing them.

**Cause.** Each target counted all of the file system's space as its own, and `ENOSPC` counted as a failure of the disk.

**Fix.** The targets of one server on one file system each count an equal share of it. A write that gets `ENOSPC` is repeated. Each target
keeps an unlinked file of up to 8 MiB, which it shortens step by step for such writes, so deletions and new epochs continue. After that the
write waits, and the target counts as stalled until space is freed. Only a failed flush is still final, because the kernel then drops the
data.

**Tests.** `a_write_to_a_full_file_system_waits_while_reads_continue` and `a_deletion_on_a_full_file_system_uses_the_reserved_space`.

**Cost.** Up to 8 MiB per target. `df` no longer counts a shared file system several times.
