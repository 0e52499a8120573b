# `IORING_OP_FTRUNCATE` failed

**Found by.** An independent tester (a model).

**How it showed.** Every such truncate gave `EIO`.

**Cause.** A truncate through a handle counted as the kernel's clean-up after a failed write, unless its thread was in `ftruncate`.

**Fix.** A truncate is real too if a ring of the caller has such an entry for that file and size, and the kernel cannot have cached that size. If the entry's slot is reused first, or the request is resent, it still fails with `EIO`.

**Test.** `ring::ring_truncate_changes_the_size`.

**Cost.** None.
