# A server whose disk hangs inside the kernel cannot be restarted (open)

**Found by.** A developer (a model), while fixing [the start beside a hung disk](hung_disk_blocks_server_start.md).

**Symptom.** After SIGKILL the process remains, and a new one finds its PID file, its port and the directories of all its targets in use.

**Cause.** The threads of a process share one table of descriptors, which Linux closes when the last one ends. A thread that waits uninterruptibly does not.

**Tried.** A prototype held a lock and a port in a thread with a table of its own (`unshare(CLONE_FILES)`), while another thread wrote to a loop device whose
backing file system was frozen. It was then killed.

| Table | Lock and port after SIGKILL | The write |
|---|---|---|
| Shared, as in the server | In use | Landed after the thaw |
| Private | Free | Landed after the thaw, and so after the next owner had taken the lock and read the old bytes |

The lock that blocks the restart is what keeps that write from a recovered target, where it could replace a page of the index or a recycled segment. Releasing only
the healthy targets needs a proof that no surviving thread is inside a call on them. The dead process cannot give it after a crash, and the targets share the threads that read.

**Open.** A process for each target would fix it, and would change the registration, the ports and the flow control. Meanwhile the running server keeps serving its other
targets. Taking the device offline fails the call, and lets the process end.

**Test.** The expected-failure test `hung_disk_prevents_server_restart`.
