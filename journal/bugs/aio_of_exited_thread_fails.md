# Linux AIO failed after its thread had exited

**Found by.** An independent tester (a model).

**How it showed.** The requests got `EPERM`.

**Cause.** A missing directory in `/proc` was taken for a process of another PID namespace.

**Fix.** Only a live thread can be uninspectable. The requests of an exited one have explicit offsets, unless the handle has used the offset -1.

**Test.** `asynchronous_calls::requests_of_a_thread_that_has_exited_succeed`.

**Cost.** None.
