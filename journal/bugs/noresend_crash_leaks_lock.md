# A worker's crash left the lock of a closed file

**Found by.** An independent tester (a model).

**How it showed.** Without resending, a `flock` lock stayed held after its process had exited.

**Cause.** The worker died after it had read `RELEASE`. The kernel ignores that request's abort, so the next worker kept the handle until the mount ended. An aborted `FLUSH` left `fcntl` locks, and an aborted open its handle.

**Fix.** The first page of each session thread's buffer is in the shared memory, so the kernel's own copy records the request. The next worker repeats a `RELEASE` or `FLUSH` that it finds there. A request that waits gets a record first, and so does an open. A crash between the end of that record and the reply to the open still leaves a handle, which has no locks.

**Failed attempt.** fuser allocates those buffers itself, and they did not start at a page, so remapping would have replaced memory of the allocator. The program's allocator now aligns large zeroed blocks.

**Test.** `aborted_calls::crash_without_resending_leaves_no_lock_of_a_closed_file` and `close_that_a_crash_has_aborted_releases_its_locks`.

**Cost.** One record in memory for each running `open` and `close`.
