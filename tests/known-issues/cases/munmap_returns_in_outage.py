"""Stores through a mapping are in the file once munmap has returned.

Steps: a process stores through a mapping, and unmaps it while all storage servers are stopped (--control: while they run). If that call
returns within 8 s, the mount is killed. Expected: munmap waits, or another mount reads the store.
"""

import ctypes
import mmap
import os
import signal

from mount_support import IS_CONTROL, run_test
from page_support import list_process_ids, run_with_timeout, stop_processes

# So many runs are merged with the bytes between them, so no server receives them before it has answered a query.
CONTENT = b"no" * 2048


def check_unmap(cluster):
    cluster.start_cluster("--mounts", "2")
    server_ids, mount_ids = (list_process_ids(cluster, prefix) for prefix in ("storage", "mount-0"))
    local, remote = (os.open(f"{mount}/file", os.O_RDWR | os.O_CREAT) for mount in cluster.mounts[:2])
    # Another mount's write moves the page lease to the storage servers.
    os.write(remote, b"o" * len(CONTENT))
    check_unmap.mapping = mapping = mmap.mmap(local, 0)
    mapping[:] = CONTENT
    address = ctypes.byref(ctypes.c_char.from_buffer(mapping))
    with stop_processes([] if IS_CONTROL else server_ids):
        if not run_with_timeout(lambda: ctypes.CDLL(None).munmap(address, len(CONTENT)), timeout=8):
            return True, "munmap waits"
        for process_id in mount_ids:
            os.kill(process_id, signal.SIGKILL)
    content = os.pread(remote, 2, 0)
    return content == b"no", f"the file after munmap: expected: b'no'; actual: {content}"


run_test(check_unmap, timeout=60)
