# `io_uring` at the offset -1 is refused in some forms (open)

**Found by.** The project.

**How it showed.** `EOPNOTSUPP` for registered files and for writes that the kernel splits.

**Cause.** `fuse_direct_IO` (`fs/fuse/file.c`) advances a local copy of the offset, and never `ki_pos`. The mount advances the position with `lseek` on a copy of the caller's descriptor.

**Why these forms stay refused.** `pidfd_getfd` cannot copy a registered file. The requests of a split write arrive in any order, so one with an outdated offset cannot be told from an explicit one. A caller that the mount cannot inspect shows no entry at all.

**A read that keeps the position.** The mount inspects a thread's first request and repetitions, so it misses a first ring read between that thread's plain calls (`ring_read_keeps_position`). A build that inspected every request passed that case. A cached read of 128 bytes then took 25 to 32 µs instead of 16 to 27. It was not kept, because by the source each read of a preempted thread would also scan all descriptors of its process, and could match an old entry. Waiting for such a thread to sleep first has not been tried.

**Where the mount no longer looks.** `kiocb_done` (`io_uring/rw.c`) stores `ki_pos` as the position, but only if the call has completed without being queued. One run on ext4 under Linux 7.3, with 4,096 bytes at the offset -1:

| Position after | Without `O_DIRECT` | With it |
|---|--:|--:|
| An extending write | 4,096 | 4,096 |
| An overwrite | 4,096 | 0 |
| A read | 4,096 | 0 |

So an `O_DIRECT` read keeps the position on ext4 too, and the mount inspects one only if it has already advanced that handle's position. The first plan skipped `O_DIRECT` writes as well.
The first row ruled that out: a program that writes a new file that way works on ext4, and would overwrite its own records here.

Debian's 6.1 and 6.12 call `fuse_direct_IO` only with `O_DIRECT`, and otherwise advance `ki_pos`. 7.3-rc7 calls it for every asynchronous call. So the mount inspects no call without `O_DIRECT` on
releases 6.1 to 6.12. It does on later ones, whose source was not read, and on Red Hat's, which backport FUSE changes. No field of a request shows which path the kernel took.

**Fixed parts.** [explicit_offset_write_is_moved.md](explicit_offset_write_is_moved.md), [unreadable_ring_entry_loses_write.md](unreadable_ring_entry_loses_write.md) and [explicit_ring_offset_is_refused.md](explicit_ring_offset_is_refused.md).
