# A `close` that reports a failed write-back releases no `fcntl` lock

**Found by.** An independent tester (a model).

**How it showed.** A child locked its parent's open file, stored past its quota, and called `munmap`, `close` and `_exit`.
Another mount could not get the lock 20 s later. 0.3.0 does the same.

**Cause (from the source).** `fuse_flush` returns the write-back's error before it sends `FLUSH`. The mount then releases the lock only at the handle's `RELEASE`.

**Fix.** The kernel [gets no failure of a write-back](fsync_hides_failure_after_eviction.md), so it always sends `FLUSH`.

**Test.** `quota::close_that_reports_a_failed_write_back_releases_the_locks`.
