"""`copy_file_range` waits for its job's limit while the kernel discards every new size of the destination.

Steps: a user with `--rate 64K` copies a file. While that call waits, another mount truncates the destination.
Expected: another user's `stat` on the first mount takes under 5 s. --control sets no limit.
"""

import os
import time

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


def copy_file(source_path, destination_path):
    source, destination = os.open(source_path, os.O_RDONLY), os.open(destination_path, os.O_WRONLY)
    exhaust_rate_limit(os.path.dirname(source_path))
    os.copy_file_range(source, destination, MIB)
    time.sleep(5)


def check_stat(cluster):
    start_shared_cluster(cluster, "--servers", 3)
    if not IS_CONTROL:
        cluster.run_checked("job", "limit", "--user", USER_ID, "--rate", "64K")
    source_paths, paths = create_shared_file(cluster, "input", b"S" * MIB), create_shared_file(cluster, "output")
    start_as_user(USER_ID, copy_file, source_paths[0], paths[0])
    # A mount that waited before the copy would have no data to show yet.
    poll_condition(lambda: os.stat(paths[1]).st_size > 0, 6)
    os.truncate(paths[1], 10)
    seconds = start_as_user(OTHER_USER_ID, measure_seconds, os.stat, paths[0]).recv()
    return seconds < 5, f"the other user's stat: expected: under 5 s; actual: {seconds} s"


run_test(check_stat)
