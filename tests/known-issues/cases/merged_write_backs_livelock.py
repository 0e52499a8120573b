"""Without a fault, msync returns.

Steps: a process stores 1024 small integers in every second page of a new 96 MiB file's mapping, and calls msync once
(--control: the values have no zero byte). No other mount takes part. Expected: msync returns within 25 s.
"""

import mmap
import os
import time

from mount_support import IS_CONTROL, MIB, run_test

FILE_SIZE = 96 * MIB
TIMEOUT = 25


def check_sync(cluster):
    cluster.start_cluster("--mounts", "2")
    start_time = time.monotonic()
    if (child_id := os.fork()) == 0:
        descriptor = os.open(f"{cluster.mounts[0]}/file", os.O_RDWR | os.O_CREAT)
        os.ftruncate(descriptor, FILE_SIZE)
        mapping = mmap.mmap(descriptor, FILE_SIZE)
        for offset in range(0, FILE_SIZE, 8192):
            mapping[offset : offset + 4096] = (b"ssss" if IS_CONTROL else b"s\0\0\0") * 1024
        try:
            mapping.flush()
        except OSError:
            os._exit(1)
        os._exit(0)
    while time.monotonic() - start_time < TIMEOUT:
        process_id, status = os.waitpid(child_id, os.WNOHANG)
        if process_id:
            return status == 0, f"the writer has exited with status {status} after {time.monotonic() - start_time:.1f} s"
        time.sleep(0.1)
    return False, f"msync: expected: a result within {TIMEOUT} s; actual: none"


run_test(check_sync, timeout=50)
