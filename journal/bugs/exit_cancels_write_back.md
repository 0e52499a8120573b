# An exit cancelled the write-back of its mapping

**Found by.** An independent tester (a model).

**How it showed.** A process that exited with a dirty mapping lost the stores whose write-back took over 1.25 s. No release had this bug.

**Cause.** The [cancellation of an exited process's writes](killed_ring_write_lands_after_exit.md) assumed that a write-back has the thread ID 0. Linux 7.3 names the flushing thread.

**Fix.** Only direct writes are cancelled without an interrupt.

**Test.** `asynchronous_calls::write_back_outlives_the_exit_that_has_started_it`.

**Cost.** None.
