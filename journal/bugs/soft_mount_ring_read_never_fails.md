# An `io_uring` read never failed on a soft mount

**Found by.** An independent tester (a model).

**How it showed.** No completion in an outage of 25 s. `F_GETLK` gave `EAGAIN`.

**Cause.** `io_uring` issues a request again after each `EAGAIN`.

**Fix.** That of [uring_append_is_duplicated_on_soft_mount.md](uring_append_is_duplicated_on_soft_mount.md). `F_GETLK` gives `ENOLCK`.

**Test.** `asynchronous_calls::ring_requests_on_a_soft_mount_fail_with_an_errno_that_the_kernel_does_not_retry`.

**Cost.** None.
