"""At a full quota, an msync waits again and again for the close of an unlinked file that stays open.

Steps: an open, unlinked file (--control: it stays linked) fills a tree's quota of 32 MiB. A second unlinked file, which is sparse, is mapped.
Every second page gets a store, and the mapping is synced. Expected: EDQUOT within 5 s.
"""

import errno
import mmap
import os
import time

from mount_support import IS_CONTROL, MIB, run_test

PAGE_COUNT = 256


def check_msync_duration(cluster):
    cluster.start_cluster("--servers", "3", "--mounts", "1")
    tree = f"{cluster.mounts[0]}/tree"
    os.mkdir(tree)
    cluster.run_command("quota", "set", "--bytes", "32M", tree).check_returncode()
    time.sleep(3)
    full, sparse = (os.open(f"{tree}/{name}", os.O_RDWR | os.O_CREAT) for name in ("full", "sparse"))
    os.unlink(f"{tree}/sparse")
    if not IS_CONTROL:
        os.unlink(f"{tree}/full")
    for _ in range(32):
        os.write(full, b"x" * MIB)
    os.ftruncate(sparse, 2 * mmap.PAGESIZE * PAGE_COUNT)
    mapping = mmap.mmap(sparse, 0)
    for offset in range(0, len(mapping), 2 * mmap.PAGESIZE):
        mapping[offset] = 1
    start_time, result = time.monotonic(), "ok"
    try:
        mapping.flush()
    except OSError as error:
        result = errno.errorcode[error.errno]
    duration = time.monotonic() - start_time
    return result == "EDQUOT" and duration < 5, f"expected: EDQUOT within 5 s; actual: {result} after {duration:.1f} s"


run_test(check_msync_duration, timeout=100)
