"""A mapping sees every change that has returned on any mount, and an older store does not replace it.

Steps: mount 0 creates a file with ftruncate (--control: it writes zeros) and stores through a mapping. Mount 1 then punches that range and
calls fsync. Expected: the mapping has zeros, and so has the file after msync.
"""

import ctypes
import mmap
import os

from mount_support import IS_CONTROL, MIB, run_test


def check_punch(cluster):
    cluster.start_cluster("--mounts", "2")
    local, remote = (os.open(f"{mount}/file", os.O_RDWR | os.O_CREAT) for mount in cluster.mounts[:2])
    os.ftruncate(local, MIB)
    if IS_CONTROL:
        os.pwrite(local, bytes(MIB), 0)
    mapping = mmap.mmap(local, MIB)
    mapping[8192:8195] = b"old"
    assert ctypes.CDLL(None).fallocate(remote, 3, ctypes.c_long(0), ctypes.c_long(MIB)) == 0
    os.fsync(remote)
    mapped_bytes = mapping[8192:8195]
    mapping.flush()
    results = [mapped_bytes, os.pread(remote, 3, 8192)]
    return results == [bytes(3)] * 2, f"the mapping and the file after the punch: expected: zeros; actual: {results}"


run_test(check_punch, timeout=30)
