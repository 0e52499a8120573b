"""A directory remembers only its last 16 lost names, so `undelete` can return an earlier file in place of a lost one.

Steps: remove a small file. Remove a newer one of that name and 16 other files, each of which exceeds the limit of the trash.
Expected: `undelete` of that name fails. --control removes 2 other files.
"""

import os
import time
from pathlib import Path

from local_cluster import generate_bytes, write_file
from mount_support import IS_CONTROL, MIB, run_test


def check_undelete(cluster):
    cluster.start_cluster("--servers", 3, "--capacity", "100M")
    path = f"{cluster.mounts[0]}/checkpoint"
    write_file(path, b"earlier")
    os.unlink(path)
    for large_path in [path, *(f"{path}-{index}" for index in range(2 if IS_CONTROL else 16))]:
        write_file(large_path, generate_bytes(1, 12 * MIB))
        os.unlink(large_path)
        time.sleep(1)
    time.sleep(3)
    has_failed = cluster.run_command("undelete", path).returncode != 0
    return has_failed, f"expected: a failure; actual: {'a failure' if has_failed else Path(path).read_bytes()[:10]}"


run_test(check_undelete)
