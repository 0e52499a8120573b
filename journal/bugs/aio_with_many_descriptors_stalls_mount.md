# Linux AIO of a process with many descriptors stalled the mount

**Found by.** An independent tester (a model).

**How it showed.** Other users' calls took 5 to 19 s.

**Cause.** Each repeated read listed all of its process's descriptors, and up to 256 such scans ran at once.

**Fix.** The requests of one thread are inspected one at a time, and share each scan that began after they arrived.

**Test.** `asynchronous_calls::concurrent_requests_of_a_thread_with_many_descriptors_occupy_few_threads_of_the_mount`.

**Cost.** None.
