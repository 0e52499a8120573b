"""A store through a shared mapping is in the file once msync has returned.

Steps, on one mount and without any fault: one process stores a counter at offset 0 of a mapping, calls msync, and reads it on another
mount. A second process copies 100 bytes to offset 500 of the same file with copy_file_range (--control: with pwrite).
Expected: the other mount reads each counter value whose msync has succeeded.
"""

import mmap
import os
import signal
import time

from mount_support import IS_CONTROL, run_test


def check_stores(cluster):
    cluster.start_cluster("--mounts", "2")
    source, destination = (os.open(f"{cluster.mounts[0]}/{name}", os.O_RDWR | os.O_CREAT) for name in ("source", "destination"))
    os.write(source, b"s" * 100)
    os.write(destination, bytes(4096))
    deadline = time.monotonic() + 8
    copier_id = os.fork()
    while copier_id == 0:
        if time.monotonic() > deadline:
            os._exit(0)
        elif IS_CONTROL:
            os.pwrite(destination, b"s" * 100, 500)
        else:
            os.copy_file_range(source, destination, 100, 0, 500)
    mapping, reader = mmap.mmap(destination, 4096), os.open(f"{cluster.mounts[1]}/destination", os.O_RDONLY)
    store_count = lost_count = 0
    while time.monotonic() < deadline:
        store_count += 1
        mapping[:8] = value = store_count.to_bytes(8, "little")
        mapping.flush()
        lost_count += os.pread(reader, 8, 0) != value
    os.kill(copier_id, signal.SIGKILL)
    return lost_count == 0, f"stores missing after msync: expected: 0; actual: {lost_count} of {store_count}"


run_test(check_stores)
