# A truncate through `io_uring` failed across SIGHUP

**Found by.** An independent tester (a model).

**How it showed.** `EIO` in 6 to 8 of 20 to 30 replacements of the worker.

**Cause.** After a failed asynchronous write the kernel truncates to its cached size, which the mount refuses. A truncate retires the cached sizes, so the next worker took every resent one for the kernel's.

**Fix.** The shared memory keeps the ID of a truncate to a cached size, and the next worker suspects only that one.

**Test.** `ring::resent_ring_truncate_changes_the_size`.

**Cost.** None.
