"""Without a fault, msync returns.

Steps: a process stores 8 small integers in every second page of a new 32 MiB file's mapping, and the mount gets SIGHUP (--control:
it does not). Then the process calls msync. Expected: it returns within 15 s.
"""

import mmap
import os
import signal
import time

from mount_support import IS_CONTROL, MIB, run_test

FILE_SIZE = 32 * MIB
TIMEOUT = 15


def check_sync(cluster):
    cluster.start_cluster("--mounts", "2")
    supervisor_id = cluster.get_process_ids()["mount-0"]
    start_time = time.monotonic()
    if (child_id := os.fork()) == 0:
        descriptor = os.open(f"{cluster.mounts[0]}/file", os.O_RDWR | os.O_CREAT)
        os.ftruncate(descriptor, FILE_SIZE)
        mapping = mmap.mmap(descriptor, FILE_SIZE)
        for offset in range(0, FILE_SIZE, 8192):
            mapping[offset : offset + 32] = b"s\0\0\0" * 8
        if not IS_CONTROL:
            os.kill(supervisor_id, signal.SIGHUP)
        time.sleep(1)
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
