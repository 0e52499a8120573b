"""The data of a completed read is in its buffer.

Steps: while the storage servers are stopped, a process submits a Linux AIO read into a shared mapping, and maps that file again
(--control: it does not). Expected: after the completion, the mapping has the data.
"""

import mmap
import os

from mount_support import IS_CONTROL, run_test
from page_support import AsynchronousReader, list_process_ids, stop_processes


def check_read(cluster):
    cluster.start_cluster("--mounts", "2")
    server_ids, reader = list_process_ids(cluster, "storage"), AsynchronousReader(1)
    os.write(os.open(f"{cluster.mounts[1]}/input", os.O_WRONLY | os.O_CREAT), b"new")
    source, destination = (os.open(f"{cluster.mounts[0]}/{name}", os.O_RDWR | os.O_CREAT) for name in ("input", "output"))
    os.write(destination, b"old")
    mapping = mmap.mmap(destination, 0)
    assert mapping[:] == b"old"
    with stop_processes(server_ids):
        reader.submit_read(source, mapping)
        if not IS_CONTROL:
            mmap.mmap(destination, 0).close()
    assert reader.wait_for_result() == 3
    return mapping[:] == b"new", f"the buffer after the read: expected: b'new'; actual: {mapping[:]}"


run_test(check_read, timeout=60)
