# An `io_uring` write with an explicit offset was refused

**Found by.** An independent tester (a model).

**How it showed.** With more requests in flight than slots, a rewrite of the offset 0 failed with `EOPNOTSUPP`.

**Cause.** Its entry was overwritten, and the unused position equalled its offset.

**Fix.** An unreadable entry counts as explicit if the file has had explicit entries, and none with the offset -1.

**Test.** `ring::reused_slot_neither_loses_a_write_at_the_position_nor_fails_explicit_offsets`.

**Cost.** See [unreadable_ring_entry_loses_write.md](unreadable_ring_entry_loses_write.md).
