"""Calls that wait for unreachable data do not block calls on other files.

Steps: both copies of one file are on stopped servers. A process submits 8,192 Linux AIO reads of it (--control: 4,096), and then calls
msync for a file on other servers. Expected: msync returns within 10 s.
"""

import ctypes
import mmap
import os

from mount_support import IS_CONTROL, run_test
from page_support import (
    AsynchronousReader,
    list_process_ids,
    run_with_timeout,
    stop_processes,
)

READ_COUNT = 4096 if IS_CONTROL else 8192
MS_SYNC = 4


def check_sync(cluster):
    cluster.start_cluster("--mounts", "2")
    server_ids, reader, buffer = list_process_ids(cluster, ("storage-0", "storage-1")), AsynchronousReader(READ_COUNT), mmap.mmap(-1, 3)
    for index, servers in enumerate(("0,1", "2,3")):
        path = f"{cluster.mounts[1]}/file{index}"
        cluster.run_command("setstripe", "-c", 1, "-o", servers, path).check_returncode()
        os.write(os.open(path, os.O_WRONLY), b"old")
    unreachable, reachable = (os.open(f"{cluster.mounts[0]}/file{index}", os.O_RDWR) for index in range(2))
    check_sync.mapping = mapping = mmap.mmap(reachable, 0)
    with stop_processes(server_ids):
        for _ in range(READ_COUNT):
            reader.submit_read(unreachable, buffer)
        mapping[:] = b"new"
        address = ctypes.byref(ctypes.c_char.from_buffer(mapping))
        results = run_with_timeout(lambda: ctypes.CDLL(None).msync(address, 3, MS_SYNC), timeout=10)
    return results == [0], f"results of msync after 10 s: expected: [0]; actual: {results}"


run_test(check_sync, timeout=90)
