"""statx(AT_STATX_DONT_SYNC) returns a size above 2^62 while two threads have a file open for writing.

Steps: two threads (--control: one) each open a file and write 100 bytes. Expected: statx returns a size that the file has had.
"""

import ctypes
import os

from network_cluster import IS_CONTROL, NetworkCluster, Probe, run_in_namespaces

AT_EMPTY_PATH, AT_STATX_DONT_SYNC, STATX_SIZE, SIZE_OFFSET = 0x1000, 0x4000, 0x200, 40


def run_test():
    cluster, buffer = NetworkCluster(server_count=3, mount_count=1), ctypes.create_string_buffer(256)
    os.mkdir(f"{cluster.mounts[0]}/d")
    os.write(descriptor := os.open(path := f"{cluster.mounts[0]}/d/file", os.O_WRONLY | os.O_CREAT), bytes(100))
    if not IS_CONTROL:
        Probe(lambda: os.pwrite(os.open(path, os.O_WRONLY), bytes(100), 100), call_limit=1).thread.join(10)
    assert ctypes.CDLL(None).statx(descriptor, b"", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, buffer) == 0
    size = int.from_bytes(buffer[SIZE_OFFSET : SIZE_OFFSET + 8], "little")
    print(f"expected: a size of at most 200; actual: {size}")
    return int(size > 200)


run_in_namespaces(run_test)
