"""A mapping sees every write that has returned on any mount.

Steps: a process maps a file on mount 0, whose three processes are then stopped (--control: they are not). Mount 1 overwrites the file.
Expected: a load from the mapping returns the new bytes, or waits.
"""

import ctypes
import mmap
import os

from mount_support import IS_CONTROL, run_test
from page_support import list_process_ids, run_with_timeout, stop_processes


def check_load(cluster):
    cluster.start_cluster("--mounts", "2")
    mount_ids, buffer = list_process_ids(cluster, "mount-0"), ctypes.create_string_buffer(3)
    local, remote = (os.open(f"{mount}/file", os.O_RDWR | os.O_CREAT) for mount in cluster.mounts[:2])
    os.write(remote, b"old")
    check_load.mapping = mapping = mmap.mmap(local, 0)
    assert mapping[:] == b"old"
    with stop_processes([] if IS_CONTROL else mount_ids):
        os.pwrite(remote, b"new", 0)
        run_with_timeout(lambda: ctypes.memmove(buffer, ctypes.byref(ctypes.c_char.from_buffer(mapping)), 3), timeout=3)
        actual = buffer.value
    return actual != b"old", f"the load: expected: b'new' or a wait; actual: {actual or 'a wait'}"


run_test(check_load, timeout=60)
