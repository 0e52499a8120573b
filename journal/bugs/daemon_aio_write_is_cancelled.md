# A daemon's asynchronous writes failed

**Found by.** An independent tester (a model).

**How it showed.** `EINTR` for 80% of the writes whose thread exited right after `io_submit`.

**Cause.** The mount took the handle's opener for the process of a thread that was gone, and the opener had exited.

**Fix.** Such a write is performed. The request's lock owner cannot identify the process either, because the kernel reuses that address.

**Test.** `asynchronous_calls::writes_of_exited_threads_outlive_the_opener`.

**Cost.** [A killed write](killed_ring_write_lands_after_exit.md) that the mount reads after the exit can land.
