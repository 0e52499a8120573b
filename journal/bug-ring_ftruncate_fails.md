# `IORING_OP_FTRUNCATE` failed

**Found by.** An independent tester (a model).

**How it showed.** Every such truncate gave `EIO`.

**Cause.** A truncate through a handle counted as the kernel's clean-up after a failed write, unless its thread was in `ftruncate`.

**Fix.** Only `io_submit` proves the clean-up. In any other call, a size that the kernel cannot have cached is a real truncate.

**Test.** `ring::ring_truncate_changes_the_size`.

**Cost.** None.
