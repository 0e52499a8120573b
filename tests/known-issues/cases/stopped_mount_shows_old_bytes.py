"""A mapping returns old bytes while its mount's supervisor and worker are both stopped.

Steps: mount 0 maps a file and is stopped (--control: it is not). Mount 1 overwrites the file. Mount 0's mapping is then read.
Expected: the read returns the new byte, or waits.
"""

import contextlib
import ctypes
import mmap
import os

from network_cluster import IS_CONTROL, NetworkCluster, Probe, run_in_namespaces


def run_test():
    cluster, buffer = NetworkCluster(server_count=3), ctypes.create_string_buffer(1)
    os.mkdir(f"{cluster.mounts[1]}/d")
    os.write(descriptor := os.open(f"{cluster.mounts[1]}/d/file", os.O_WRONLY | os.O_CREAT), b"o")
    run_test.mapping = mapping = mmap.mmap(os.open(f"{cluster.mounts[0]}/d/file", os.O_RDWR), 0)
    assert mapping[:1] == b"o"
    with contextlib.nullcontext() if IS_CONTROL else cluster.pause_node("c0"):
        os.pwrite(descriptor, b"n", 0)
        address = ctypes.addressof(ctypes.c_char.from_buffer(mapping))
        Probe(lambda: ctypes.memmove(buffer, address, 1), call_limit=1).thread.join(3)
        actual = buffer.value
    print(f"expected: b'n' or a waiting read; actual: {actual or 'a waiting read'}")
    return int(actual == b"o")


run_in_namespaces(run_test)
