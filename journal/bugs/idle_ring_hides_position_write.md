# An idle ring hid a write of a ring without a descriptor

**Found by.** An independent tester (a model).

**How it showed.** The next `write` replaced the bytes of an `O_DIRECT` entry with the offset -1.

**Cause.** The mount took the complete entries of the rings that have a descriptor for those of all rings.

**Fix.** It compares them with the rings in the process's mappings.

**Test.** `ring::idle_ring_neither_fails_a_call_after_linux_aio_nor_hides_a_ring_without_a_descriptor`.

**Cost.** One `statx` for each ring in such an inspection.
