# A worker's crash leaves the lock of a closed file (open)

**Found by.** An independent tester (a model).

**How it showed.** Without resending, a `flock` lock stayed held after its process had exited.

**Cause.** The worker died after it had read `RELEASE`. The kernel ignores that request's abort, so the next worker keeps the handle until the mount ends.

**Failed attempt.** The first page of each session thread's buffer was to be mapped from a file of the supervisor, so that the kernel's own copy records the request. fuser allocates those buffers itself, and they do not start at a page. Remapping that page would also replace memory of the allocator, so the change was removed. A fix needs a session loop with the mount's own buffers.
