"""A quota charges unlinked open files, `quota set` counts the existing files, and open files follow a new limit within 2 s.

Steps: create a scratch file in a directory, write 8 MiB, unlink it and keep it open. Limit the directory to 16 MiB. After 3 s, write
100 MiB more in writes of 512 KiB. `--control` unlinks the file after `quota set`.
Expected: EDQUOT before the size exceeds 17.5 MiB.
"""

import os
import time

from checked_cluster import (
    IS_CONTROL,
    create_quota_cluster,
    get_used_bytes,
    is_refused_by_quota,
    run_test,
)
from local_cluster import KIB, MIB

LIMIT_BYTES, BLOCK = 16 * MIB, b"x" * 512 * KIB
MAX_SIZE = LIMIT_BYTES + LIMIT_BYTES // 32 + 2 * len(BLOCK)


def check_unlinked_file():
    cluster, directory = create_quota_cluster(0)
    path = f"{directory}/scratch"
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    os.write(descriptor, BLOCK * 16)
    if not IS_CONTROL:
        os.unlink(path)
    cluster.run_checked("quota", "set", "--bytes", LIMIT_BYTES, directory)
    if IS_CONTROL:
        os.unlink(path)
    time.sleep(3)
    is_refused = is_refused_by_quota(lambda: [os.write(descriptor, BLOCK) for _ in range(200)])
    size = os.fstat(descriptor).st_size
    actual = f"{size / MIB} MiB, {'EDQUOT' if is_refused else 'no error'}, `quota show` reports {get_used_bytes(cluster) / MIB} MiB"
    return size <= MAX_SIZE, f"a size of at most {MAX_SIZE / MIB} MiB", actual


run_test(check_unlinked_file)
