"""POSIX times (docs/semantics.md): a modification time that is set after the last store and munmap stays.

Steps: a process stores through a mapping, and calls munmap, futimens and close (--control: fsync first).
Expected: st_mtime is the time that it has set.
"""

import ctypes
import mmap
import os

from mount_support import IS_CONTROL, MIB, run_test

LIBC = ctypes.CDLL(None)
LIBC.mmap.restype = ctypes.c_void_p
LIBC.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long]
LIBC.munmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t]


def check_time(cluster):
    cluster.start_cluster("--mounts", "2")
    descriptor = os.open(f"{cluster.mounts[0]}/file", os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, 8 * MIB)
    address = LIBC.mmap(None, 8 * MIB, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, 0)
    for offset in range(0, 8 * MIB, 8192):
        ctypes.memset(address + offset, 1, 4096)
    if IS_CONTROL:
        os.fsync(descriptor)
    assert LIBC.munmap(address, 8 * MIB) == 0
    os.utime(descriptor, (1000, 1000))
    os.close(descriptor)
    modification_time = os.stat(f"{cluster.mounts[1]}/file").st_mtime
    return modification_time == 1000, f"st_mtime: expected: 1000; actual: {modification_time:.0f}"


run_test(check_time, timeout=60)
