"""A write that would exceed a quota gets EDQUOT, also after a replacement of the mount's worker.

Steps: fill a 16 MiB directory quota, and keep the file open. Forty times, reload the mount and extend the file by one write of 512 KiB.
`--control` omits the reloads.
Expected: the size stays within 17.5 MiB: the limit, 1/32 of it, and twice the one write in flight.
"""

import os
import time

from checked_cluster import (
    IS_CONTROL,
    create_quota_cluster,
    is_refused_by_quota,
    run_test,
)
from local_cluster import KIB, MIB

LIMIT_BYTES, BLOCK, WRITE_COUNT = 16 * MIB, b"x" * 512 * KIB, 40
MAX_SIZE = LIMIT_BYTES + LIMIT_BYTES // 32 + 2 * len(BLOCK)


def check_writes_after_reload():
    cluster, directory = create_quota_cluster(LIMIT_BYTES)
    descriptor = os.open(f"{directory}/output", os.O_WRONLY | os.O_CREAT)
    assert is_refused_by_quota(lambda: [os.write(descriptor, BLOCK) for _ in range(64)]), "32 MiB were written without EDQUOT"
    accepted_count = 0
    for _ in range(WRITE_COUNT):
        if not IS_CONTROL:
            cluster.run_checked("cluster", "reload", "mount-0")
        accepted_count += not is_refused_by_quota(lambda: os.write(descriptor, BLOCK))
        time.sleep(0.3)
    size = os.fstat(descriptor).st_size
    actual = f"{size / MIB} MiB; {accepted_count} of {WRITE_COUNT} writes succeeded at the full quota"
    return size <= MAX_SIZE, f"a size of at most {MAX_SIZE / MIB} MiB", actual


run_test(check_writes_after_reload)
