"""A process that is the only user of a file keeps its `F_SETLEASE` lease.

Steps: a process takes a write lease, stores through a mapping (--control: calls `pwrite`), and takes and releases a `flock` lock.
Expected: it gets no SIGIO, whose default action would end it.
"""

import fcntl
import mmap
import os
import signal

from mount_support import IS_CONTROL, run_test


def check_lease(cluster):
    cluster.start_cluster("--servers", "3", "--mounts", "1")
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGIO])
    descriptor = os.open(f"{cluster.mounts[0]}/file", os.O_RDWR | os.O_CREAT)
    os.write(descriptor, bytes(4096))
    fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_WRLCK)
    if IS_CONTROL:
        os.pwrite(descriptor, b"x", 0)
    else:
        mapping = mmap.mmap(descriptor, 0)
        mapping[:1] = b"x"
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    fcntl.flock(descriptor, fcntl.LOCK_UN)
    signal_names = [number.name for number in signal.sigpending()]
    return not signal_names, f"pending signals: expected: []; actual: {signal_names}"


run_test(check_lease, timeout=60)
