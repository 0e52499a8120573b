# An `io_uring` append got `EAGAIN` on Linux 6.1 and 6.12

**Found by.** The mount's tests on Debian's kernels.

**How it showed.** Concurrent writes with `RWF_APPEND` and without `O_DIRECT` failed beside another mount's appends.

**Cause.** The mount took a ring's append entry for a running one only if the thread slept uninterruptibly, as it does on Linux 7.3. These kernels run such a call like a plain one in a worker of `io_uring`, which sleeps interruptibly.
So the request's flags were unknown, and the mount refused to overwrite the other mount's record.

**Fix.** On the releases that [advance the position](K3_ring_position.md) for the same reason, a ring's thread counts as blocked by a request without `O_DIRECT`.

**Test.** `append_flag::concurrent_writes_with_the_append_flag_lose_no_record` in `tests/kernels/run`. On 6.12.117 it failed without the fix, in the same guest in which it passed with it.
