"""close releases a process's fcntl locks, also if it reports a failed write-back.

Steps: a user with a full quota (--control: without a quota) opens a sparse file and forks. The child takes an fcntl lock, stores to a
mapping, calls munmap and close, and exits. The parent keeps its descriptor. Expected: another mount gets the lock within 6 s.
"""

import contextlib
import ctypes
import fcntl
import os
from pathlib import Path

from clients_support import USER_ID, map_file, start_process
from joined_cluster import IS_CONTROL, MIB, Cluster, finish_test, wait_until


def run_parent(connection, path):
    for index in range(3):
        with contextlib.suppress(OSError):
            Path(f"{path}-{index}").write_bytes(b"x" * MIB)
    descriptor = os.open(path, os.O_CREAT | os.O_RDWR, 0o644)
    os.ftruncate(descriptor, MIB)
    if (child_id := os.fork()) == 0:
        fcntl.lockf(descriptor, fcntl.LOCK_EX)
        address = map_file(descriptor, MIB)
        ctypes.memset(address, 1, MIB)
        ctypes.CDLL(None).munmap(ctypes.c_void_p(address), MIB)
        with contextlib.suppress(OSError):
            os.close(descriptor)
        os._exit(0)
    connection.send(os.waitpid(child_id, 0)[1])
    connection.poll(60)


def try_lock(descriptor):
    try:
        fcntl.lockf(descriptor, fcntl.LOCK_SH | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True


cluster = Cluster(timeout=100)
if not IS_CONTROL:
    cluster.check_command("quota", "set", "--user", USER_ID, "--bytes", "1M")
parent, parent_id = start_process(run_parent, f"{cluster.add_client('c1')}/file")
assert parent.recv() == 0
other_descriptor = os.open(f"{cluster.mount}/file", os.O_RDONLY)
is_released = wait_until(lambda: try_lock(other_descriptor), 6)
parent.send("exit")
os.waitpid(parent_id, 0)
finish_test(is_released, "the dead process's lock is released", "released" if is_released else "held after 6 s")
