# A write overwrote an `io_uring` write whose entry was unreadable

**Found by.** An independent tester (a model).

**How it showed.** If the slot of an entry with the offset -1 was reused, or its ring had no descriptor, the next `write` replaced its bytes without an error.

**Cause.** The mount did not advance the position, and forgot that it had not identified the entry.

**Fix.** The handle remembers that offset, and refuses the next call at that position with `EOPNOTSUPP`. The request has no other trace of the offset -1, so the mount cannot advance the position.

A request whose thread has left its call looks like Linux AIO, so the process's mappings tell whether it has a ring or an AIO context. If it has both, or if all readable entries for the file are explicit, the request is probably explicit. After such a write, the mount refuses only a write that is known to use the position. Each `O_DIRECT` write is inspected until the handle has had an asynchronous request, because it can follow plain writes of the same thread.

**What remains.** In those two kinds of program, a read or a second unreadable entry at the same offset is admitted. Two entries with the offset -1 send the same requests as two with the offset 0 (Linux 6.12, `io_uring/rw.c:407`), and refusing them was [a bug of its own](explicit_ring_offset_is_refused.md).

**Test.** `ring::reused_slot_neither_loses_a_write_at_the_position_nor_fails_explicit_offsets`, `write_overwrites_no_unreadable_entry_that_resembles_one_with_an_explicit_offset` and `first_ring_write_between_plain_writes_advances_the_position`.

**Cost.** A program gets that error also if the unreadable entry had an explicit offset that equals the position. A plain `O_DIRECT` write reads `/proc`.

**Evidence from the source of Linux 7.3-rc7.** `fuse_write_flags` (`fs/fuse/file.c`) sends the descriptor's flags with `O_SYNC` and `O_DSYNC`, but not the call's `IOCB_APPEND`. That an entry had the offset -1 is only a flag of the ring's request
(`REQ_F_CUR_POS` in `io_uring/rw.c`). Once the program has reused the slot, no memory that the mount can read has either fact, so an error is the only safe answer (`reused_ring_slot_fails_writes`).
