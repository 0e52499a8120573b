"""An io_uring write at the file position is overwritten by the next `write` if its submission also has a vectored write.

Steps: one submission has a record at the offset -1, and a header at the offset 0 with IORING_OP_WRITEV (--control: IORING_OP_WRITE).
A second record follows with `write`. Expected: the file has the header and both records.
"""

import os

from network_cluster import (
    IS_CONTROL,
    NetworkCluster,
    load_io_library,
    run_in_namespaces,
)

EXPECTED_CONTENT = b"HEADfirst;second;"


def run_test():
    cluster, library = NetworkCluster(server_count=3, mount_count=1), load_io_library()
    descriptor = os.open(f"{cluster.mounts[0]}/file", os.O_RDWR | os.O_CREAT)
    os.write(descriptor, b"head")
    assert library.write_record_and_header(descriptor, b"first;", b"HEAD", not IS_CONTROL) == 10
    os.write(descriptor, b"second;")
    os.fsync(descriptor)
    content = os.pread(descriptor, 100, 0)
    print(f"expected: {EXPECTED_CONTENT}; actual: {content}")
    return int(content != EXPECTED_CONTENT)


run_in_namespaces(run_test)
