"""The extended attributes of files in the trash count toward no limit, so one user can fill the metadata replicas' disks.

Steps: each replica has 512 MiB. A user with a quota of 10 files and 1 MiB repeatedly creates a file with 120 KiB of attributes, and removes it.
Expected: all replicas keep running. --control removes the attributes before the file.
"""

import os
from pathlib import Path

from clients_support import USER_ID, wait_until
from local_cluster import write_file
from mount_support import IS_CONTROL, run_test
from space_support import move_to_small_disks
from user_support import create_user_directory, start_as_user, start_shared_cluster

NAMES = ("user.first", "user.second")


def create_and_remove_files(path):
    for _ in range(6000):
        write_file(path, b"")
        for name in NAMES:
            os.setxattr(path, name, os.urandom(60 << 10))
        for name in NAMES if IS_CONTROL else ():
            os.removexattr(path, name)
        os.unlink(path)


def check_replicas(cluster):
    start_shared_cluster(cluster)
    move_to_small_disks(cluster, cluster.get_process_ids("meta"), 512)
    directory, _ = create_user_directory(cluster, USER_ID)
    cluster.run_checked("quota", "set", "--user", USER_ID, "--bytes", "1M", "--files", 10)
    connection = start_as_user(USER_ID, create_and_remove_files, f"{directory}/file")
    wait_until(lambda: connection.poll(1) or len(cluster.get_process_ids("meta")) < 3, 300)
    running_count = len(cluster.get_process_ids("meta"))
    is_full = any("StorageFull" in path.read_text() for path in Path(cluster.directory).glob("log/meta*"))
    return running_count == 3, f"expected: 3 running replicas; actual: {running_count}, is_full={is_full}"


run_test(check_replicas, timeout=360)
