"""A read through io_uring at the offset -1 advances the file position.

Steps: one thread reads three records, the second through io_uring at the offset -1 (--control: with read).
Expected: each record once.
"""

import ctypes
import os

from network_cluster import (
    IS_CONTROL,
    NetworkCluster,
    load_io_library,
    run_in_namespaces,
)


def run_test():
    cluster, library, buffer = NetworkCluster(server_count=3, mount_count=1), load_io_library(), ctypes.create_string_buffer(3)
    os.mkdir(f"{cluster.mounts[0]}/d")
    with open(path := f"{cluster.mounts[0]}/d/file", "wb") as file:
        file.write(b"onetwosix")
    content = os.read(descriptor := os.open(path, os.O_RDONLY | os.O_DIRECT), 3)
    if IS_CONTROL:
        os.readv(descriptor, [buffer])
    else:
        assert library.run_uring(descriptor, 0, buffer, 3, -1, 0) == 3
    content += buffer.raw + os.read(descriptor, 3)
    print(f"expected: b'onetwosix'; actual: {content}")
    return int(content != b"onetwosix")


run_in_namespaces(run_test)
