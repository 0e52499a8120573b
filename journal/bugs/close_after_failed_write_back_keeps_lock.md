# A `close` that reports a failed write-back releases no `fcntl` lock (open)

**Found by.** An independent tester (a model).

**How it showed.** A child locked its parent's open file, stored past its quota, and called `munmap`, `close` and `_exit`.
Another mount could not get the lock 20 s later. 0.3.0 does the same.

**Cause (from the source).** `fuse_flush` returns the write-back's error before it sends `FLUSH`. The mount then releases the lock only at the handle's `RELEASE`.

**Fix.** None was built. The mount could answer a failed write-back with success, and report it only through its handles. That changes how every
failed store reaches its program, and there was no time to review it.

**Test.** The expected-failure test `close_after_failed_write_back_keeps_lock`.
