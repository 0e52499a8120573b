"""At a full quota, the write-back of a file with an `F_SETLEASE` lease waits only once for the close of an unlinked file.

Steps: an open, unlinked file fills a tree's quota. A process takes a write lease on a sparse file (--control: does not), which it
releases on SIGIO. It stores to 3 pages through a mapping, and releases a `flock` lock. Expected: that takes under 5 s.
"""

import fcntl
import mmap
import os
import signal
import time

from mount_support import IS_CONTROL, MIB, run_test

FILE_SIZE = 3 * mmap.PAGESIZE


def check_unlock_duration(cluster):
    cluster.start_cluster("--servers", "3", "--mounts", "1")
    tree = f"{cluster.mounts[0]}/tree"
    os.mkdir(tree)
    cluster.run_command("quota", "set", "--bytes", "32M", tree).check_returncode()
    time.sleep(3)
    full, sparse = (os.open(f"{tree}/{name}", os.O_RDWR | os.O_CREAT) for name in ("full", "sparse"))
    os.unlink(f"{tree}/full")
    for _ in range(32):
        os.write(full, b"x" * MIB)
    os.ftruncate(sparse, FILE_SIZE)
    signal.signal(signal.SIGIO, lambda *_: fcntl.fcntl(sparse, fcntl.F_SETLEASE, fcntl.F_UNLCK))
    if not IS_CONTROL:
        fcntl.fcntl(sparse, fcntl.F_SETLEASE, fcntl.F_WRLCK)
    mapping = mmap.mmap(sparse, 0)
    fcntl.flock(sparse, fcntl.LOCK_EX)
    mapping[:] = b"x" * FILE_SIZE
    start_time = time.monotonic()
    fcntl.flock(sparse, fcntl.LOCK_UN)
    duration = time.monotonic() - start_time
    return duration < 5, f"the unlock: expected: under 5 s; actual: {duration:.1f} s"


run_test(check_unlock_duration, timeout=100)
