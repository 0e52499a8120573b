"""`fcntl` locks are cluster-wide, and cover the requested bytes.

Steps: a process locks the byte at 0x4AAA << 48 through a mount in another PID namespace (--control: in its own), and then through a second mount.
Expected: the second call is refused.
"""

import fcntl
import os

from clients_support import start_mount
from mount_support import IS_CONTROL, run_test

OFFSET = 0x4AAA << 48


def lock_byte(mount):
    fcntl.lockf(os.open(f"{mount}/file", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX | fcntl.LOCK_NB, 1, OFFSET)


def check_locks(cluster):
    cluster.start_cluster("--servers", "3", "--mounts", "1")
    os.chmod(cluster.mounts[0], 0o777)
    lock_byte(start_mount(cluster, "container", "allow_uninspectable", [] if IS_CONTROL else ["unshare", "--pid", "--fork"])[0])
    actual = "granted"
    try:
        lock_byte(cluster.mounts[0])
    except BlockingIOError:
        actual = "refused"
    return actual == "refused", f"the second lock: expected: refused; actual: {actual}"


run_test(check_locks)
