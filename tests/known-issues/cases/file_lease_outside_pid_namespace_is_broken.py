"""A process that is the only user of a file keeps its `F_SETLEASE` lease.

Steps: a mount runs in a PID namespace with its own `/proc` (--control: in that of the process).
The process takes a write lease, stores through a mapping, and takes and releases a `flock` lock.
Expected: it gets no SIGIO, whose default action would end it.
"""

import fcntl
import mmap
import os
import signal
import subprocess

from clients_support import start_mount
from mount_support import IS_CONTROL, run_test


def check_lease(cluster):
    cluster.start_cluster("--servers", "3", "--mounts", "1")
    # The mount point must propagate out of the launcher's mount namespace, and its `/proc` must not.
    subprocess.run(["mount", "--make-rshared", "/"], check=True)
    subprocess.run(["mount", "--make-rprivate", "/proc"], check=True)
    launcher = [] if IS_CONTROL else ["unshare", "--pid", "--fork", "--mount-proc", "--propagation", "unchanged"]
    mount_point = start_mount(cluster, "container", "allow_uninspectable", launcher)[0]
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGIO])
    descriptor = os.open(f"{mount_point}/file", os.O_RDWR | os.O_CREAT)
    os.write(descriptor, bytes(4096))
    fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_WRLCK)
    mapping = mmap.mmap(descriptor, 0)
    mapping[:1] = b"x"
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    fcntl.flock(descriptor, fcntl.LOCK_UN)
    signal_names = [number.name for number in signal.sigpending()]
    return not signal_names, f"pending signals: expected: []; actual: {signal_names}"


run_test(check_lease)
