# A failed `io_uring` write erased another mount's appends

**Found by.** An independent tester (a model).

**How it showed.** After SIGHUP, the kernel's resent clean-up truncate took effect. No release had this bug.

**Cause.** The first [fix for `IORING_OP_FTRUNCATE`](ring_ftruncate_fails.md) accepted any size that was not among the kernel's possible sizes, and the previous worker had retired that one.

**Fix.** The ring must have a matching entry. A resent request counts as a clean-up unless its thread is in `ftruncate`.

**Test.** `aborted_calls::resent_truncate_after_a_failed_ring_write_erases_no_append`.

**Cost.** A resent truncate of a ring or an uninspectable caller fails with `EIO` unless it has taken effect.
