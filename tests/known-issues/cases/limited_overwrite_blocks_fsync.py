"""A write waits for its job's limit under the kernel's inode lock, which another user's `fsync` needs.

Steps: a user with `--rate 64K` overwrites one byte of a file. While that call waits, a user without a limit calls `fsync`.
Expected: the `fsync` takes under 5 s. --control sets no limit.
"""

import os
from pathlib import Path

from clients_support import USER_ID, poll_condition
from mount_support import IS_CONTROL, MIB, run_test
from user_support import (
    OTHER_USER_ID,
    create_shared_file,
    exhaust_rate_limit,
    measure_seconds,
    start_as_user,
    start_shared_cluster,
)


def overwrite_byte(path):
    descriptor = os.open(path, os.O_WRONLY)
    exhaust_rate_limit(os.path.dirname(path))
    os.pwrite(descriptor, b"A", 0)


def check_sync(cluster):
    start_shared_cluster(cluster, "--servers", 3)
    if not IS_CONTROL:
        cluster.run_checked("job", "limit", "--user", USER_ID, "--rate", "64K")
    paths = create_shared_file(cluster, "shared", bytes(MIB))
    start_as_user(USER_ID, overwrite_byte, paths[0])
    # A mount that waited before the write would have no data to show yet.
    poll_condition(lambda: Path(paths[1]).read_bytes().startswith(b"A"), 6)
    seconds = start_as_user(OTHER_USER_ID, lambda: measure_seconds(os.fsync, os.open(paths[0], os.O_RDWR))).recv()
    return seconds < 5, f"the other user's fsync: expected: under 5 s; actual: {seconds} s"


run_test(check_sync)
