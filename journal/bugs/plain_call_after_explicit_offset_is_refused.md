# `read` and `write` failed after Linux AIO at the position

**Found by.** An independent tester (a model).

**How it showed.** `EOPNOTSUPP` in a process that had an idle ring.

**Cause.** The AIO request counted as [a possible entry with the offset -1](unreadable_ring_entry_loses_write.md).

**Fix.** That needs a ring that has reused a slot or has no descriptor, and the mount then refuses only a write after a write, which could lose data.

**Test.** `ring::idle_ring_neither_fails_a_call_after_linux_aio_nor_hides_a_ring_without_a_descriptor`.

**Cost.** None.
