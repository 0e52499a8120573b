# Calls hang after the supervisor and the cleaner are killed (open)

**Found by.** The project.

**How it showed.** Calls waited instead of failing with `ENOTCONN`. A killed worker can also fail a call with `EIO`.

**Cause.** The kernel ends a connection when its last device is released (`fuse_dev_release` in `fs/fuse/dev.c`). A killed process keeps its device while an invalidation waits for a page, whose read waits for an answer. The `EIO` comes from a page fault in the worker's buffer.

**Fix.** The supervisor replaces a cleaner that has exited, and the worker locks its buffers in memory.

**What remains.** If all processes are killed at once, none is left to answer the read, and the kernel has no invalidation that a signal can end.

**Test.** `aborted_calls::killed_cleaner_is_replaced`. The case `killed_cleaner_leaves_calls_waiting` shows the rest. The locked buffers have no test, because that needs swap.

**Cost.** Up to 32 MiB of locked memory, which was resident already.
