# An `io_uring` append was stored twice on a soft mount

**Found by.** An independent tester (a model).

**How it showed.** One append completed once, and the file had its record twice.

**Cause.** The first attempt was stored, and its reply lost. The mount answered `EAGAIN`, after which `io_uring` issues a request again.

**Fix.** A soft mount answers `ETIMEDOUT` unless the request is known not to come from a ring.

**Test.** `asynchronous_calls::ring_requests_on_a_soft_mount_fail_with_an_errno_that_the_kernel_does_not_retry`.

**Cost.** Linux AIO gets that errno too if its process has a ring.
