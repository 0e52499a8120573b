"""An asynchronous read finds an old end of file on a cut-off mount that has the file open for appending.

Steps: mount 0 has a file open with O_APPEND (--control: without), and is cut off. Mount 1 extends the file. Mount 0 then reads the
new bytes with Linux AIO. Expected: the read returns them, or waits.
"""

import ctypes
import os

from network_cluster import (
    IS_CONTROL,
    NetworkCluster,
    Probe,
    load_io_library,
    run_in_namespaces,
)


def run_test():
    cluster, library, buffer, results = NetworkCluster(server_count=3), load_io_library(), ctypes.create_string_buffer(100), []
    os.mkdir(f"{cluster.mounts[1]}/d")
    os.write(writer := os.open(f"{cluster.mounts[1]}/d/file", os.O_WRONLY | os.O_CREAT), b"o" * 100)
    reader = os.open(f"{cluster.mounts[0]}/d/file", os.O_RDWR | (0 if IS_CONTROL else os.O_APPEND))
    with cluster.filter_packets("c0"):
        os.write(writer, b"n" * 100)
        Probe(lambda: results.append(library.run_aio(reader, 0, buffer, 100, 100, 0)), call_limit=1).thread.join(3)
        actual = list(results)
    print(f"expected: [100] bytes or a waiting read; actual: {actual or 'a waiting read'}")
    return int(actual == [0])


run_in_namespaces(run_test)
