"""Valid writes succeed, although io_uring has reused the submission slot of one.

Steps: a ring write at the explicit offset 0 runs after its slot was reused (--control: it is not reused), and `write` at the position 0
follows. Then 50 such ring writes with RWF_APPEND run beside another mount's appends. Expected: no error.
"""

import errno
import os

from network_cluster import (
    IS_CONTROL,
    NetworkCluster,
    Probe,
    load_io_library,
    run_in_namespaces,
)


def run_test():
    cluster, library, errors = NetworkCluster(server_count=3), load_io_library(), set()
    os.mkdir(f"{cluster.mounts[0]}/d")
    descriptor = os.open(f"{cluster.mounts[0]}/d/file", os.O_WRONLY | os.O_CREAT)

    def write_with_ring(flags):
        if IS_CONTROL:
            return library.run_uring(descriptor, 1, b"ring", 4, 0, flags)
        return library.write_with_reused_slot(descriptor, b"ring", 4, flags)

    assert write_with_ring(0) == 4
    try:
        os.write(descriptor, b"head")
    except OSError as error:
        errors.add(error.errno)
    appender = os.open(f"{cluster.mounts[1]}/d/file", os.O_WRONLY | os.O_APPEND)
    Probe(lambda: os.write(appender, b"line"), 0)
    errors.update(-result for _ in range(50) if (result := write_with_ring(os.RWF_APPEND)) < 0)
    print(f"expected: no error; actual: {sorted(errno.errorcode[number] for number in errors)}")
    return int(bool(errors))


run_in_namespaces(run_test)
