# Calls hang after the supervisor and the cleaner are killed (a limit)

**Found by.** The project.

**How it showed.** Calls waited instead of failing with `ENOTCONN`. A killed worker can also fail a call with `EIO`.

**Cause.** The kernel ends a connection when its last device is released (`fuse_dev_release` in `fs/fuse/dev.c`). A killed process keeps its device while an invalidation waits for a page, whose read waits for an answer. The `EIO` comes from a page fault in the worker's buffer.

**Fix.** The supervisor replaces a cleaner that has exited, and the worker locks its buffers in memory.

If all processes are killed at once, none is left to answer the read, and the kernel has no invalidation that a signal can end. So the unit's `ExecStopPost` aborts the connection.

| Option | Why not |
|---|---|
| Abort at once | A cleaner that still runs needs the connection to drop the pages. The command waits while requests do, for the cleaner's 10 s. |
| `umount -f` of the configured mount point | The unit also stops when another mount was there first. It would abort that one. |
| A fourth process that aborts | A kill of the control group takes it too. |
| The kernel's timeout for requests | It aborts the connection for any old request, so also in an outage or a long wait for a lock. |
| Invalidate only while no page is locked | A fault can lock a page between the check and the invalidation. |

The supervisor records the connection's number with its inode number in `fusectl`, because the kernel reuses the former at once.

**What remains.** Nothing runs that command for a mount from fstab or from a shell. There `umount -f` ends the wait (`killed_cleaner_leaves_calls_waiting`).
No process of the mount can do that. An invalidation needs an open device, and holds it until it has each page's lock. The page stays locked until its read is answered, and the kernel fails an unread request
only after the last device is closed or on an abort. Once all of the mount's processes are killed, only another program can break that cycle. Without the invalidation, mappings would show old bytes.

**Test.** `aborted_calls::killed_cleaner_is_replaced`, `helpers::stop_command_fails_a_call_that_waits_for_a_killed_cleaner`. That test holds a copy of the device itself. Its first version
killed a cleaner during a page read, and passed without the abort, because the connection had ended anyway. The locked buffers have no test, because that needs swap.

**Cost.** Up to 32 MiB of locked memory, which was resident already.
