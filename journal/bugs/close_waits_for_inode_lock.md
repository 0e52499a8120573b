# A killed process did not exit on Linux 6.1 and 6.12

**Found by.** The project's own tests, [on Debian's kernels](../stock-kernels.md).

**How it showed.** In an outage, a killed process with a waiting `io_uring` write did not exit.

**Cause.** Its own write was cancelled as on 7.3. On both kernels its stack then was `do_exit`, `filp_close`, `fuse_flush`, in the state `D`: these kernels take the inode lock in each `close`,
before any request. The child had inherited a descriptor of another file, and its parent's waiting write held that file's lock.

**Not fixed.** The mount sees nothing of that wait, so it can only avoid the lock or end the other write. By the source of both kernels:

| Option | Result |
|---|---|
| `FOPEN_NOFLUSH` | It skips the lock and the request, and is chosen at the open. Only that request releases a process's `fcntl` locks: `locks_remove_posix` returns if the kernel has none of its own. Any descriptor's `close` must release them, also a read-only one's. |
| Make the kernel restart the waiting write | `fuse_dev_do_write` refuses the errors from `ERESTARTSYS` on. |
| Answer it with `EINTR` or a short count | A write of a process that got no signal would fail on a hard mount. |
| Answer it early, and store it later | Other mounts would miss a write that has returned. |

**Test.** `asynchronous_calls::killed_process_exits_beside_a_waiting_write_of_another_process` passes on 7.3, and `tests/kernels/run` requires it to fail on 6.1 and 6.12.
The children of the three tests that had met this now close the other file first, so that those kernels also check the cancellation of a process's own write.
