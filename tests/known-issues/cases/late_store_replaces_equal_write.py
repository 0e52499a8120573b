"""A store through a mapping does not replace a later write.

Steps: mount 0 stores b'bad' over b'old' and is stopped. Mount 1 writes b'old' again, and then another byte 1,024 times (--control: 10 times).
Mount 0 resumes and calls msync.
Expected: the file has the bytes of the write.
"""

import contextlib
import mmap
import os

from mount_support import IS_CONTROL, run_test
from page_support import list_process_ids, stop_processes


def check_order(cluster):
    cluster.start_cluster("--mounts", "2")
    mount_ids, expected = list_process_ids(cluster, "mount-0"), b"old"
    local, remote = (os.open(f"{mount}/file", os.O_RDWR | os.O_CREAT) for mount in cluster.mounts[:2])
    os.write(remote, b"old")
    mapping = mmap.mmap(local, 0)
    mapping[:] = b"bad"
    with stop_processes(mount_ids):
        os.pwrite(remote, expected, 0)
        for _ in range(10 if IS_CONTROL else 1024):
            os.pwrite(remote, b"x", 3)
    # A discarded store is reported with EIO.
    with contextlib.suppress(OSError):
        mapping.flush()
    actual = os.pread(remote, 3, 0)
    return actual == expected, f"the file after msync: expected: {expected}; actual: {actual}"


run_test(check_order, timeout=120)
