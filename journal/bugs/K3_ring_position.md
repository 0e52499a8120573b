# `io_uring` at the offset -1 is refused in some forms (open)

**Found by.** The project.

**How it showed.** `EOPNOTSUPP` for registered files and for writes that the kernel splits.

**Cause.** `fuse_direct_IO` (`fs/fuse/file.c`) advances a local copy of the offset, and never `ki_pos`. The mount advances the position with `lseek` on a copy of the caller's descriptor.

**Why these forms stay refused.** `pidfd_getfd` cannot copy a registered file. The requests of a split write arrive in any order, so one with an outdated offset cannot be told from an explicit one. A caller that the mount cannot inspect shows no entry at all.

**A read that keeps the position.** The mount inspects a thread's first request and repetitions, so it misses a first ring read between that thread's plain calls (`ring_read_keeps_position`). A build that inspected every request passed that case. A cached read of 128 bytes then took 25 to 32 µs instead of 16 to 27. It was not kept, because by the source each read of a preempted thread would also scan all descriptors of its process, and could match an old entry. Waiting for such a thread to sleep first has not been tried.

**Fixed parts.** [explicit_offset_write_is_moved.md](explicit_offset_write_is_moved.md), [unreadable_ring_entry_loses_write.md](unreadable_ring_entry_loses_write.md) and [explicit_ring_offset_is_refused.md](explicit_ring_offset_is_refused.md).
