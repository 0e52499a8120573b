# A write overwrote an `io_uring` write whose entry was unreadable

**Found by.** An independent tester (a model).

**How it showed.** If the slot of an entry with the offset -1 was reused, or its ring had no descriptor, the next `write` replaced its bytes without an error.

**Cause.** The mount did not advance the position, and forgot that it had not identified the entry.

**Fix.** The handle remembers that offset, and refuses the next call at that position with `EOPNOTSUPP`. The request has no other trace of the offset -1, so the mount cannot advance the position.

Two cases remain a guess. An unreadable entry counts as explicit if all readable entries for the file are. So does a non-extending `O_DIRECT` request whose thread has left `io_uring_enter`, because Linux AIO looks the same.

**Test.** `ring::reused_slot_neither_loses_a_write_at_the_position_nor_fails_explicit_offsets`.

**Cost.** A program without any readable entry gets that error also if its only offset so far was explicit, and equal to the position.
