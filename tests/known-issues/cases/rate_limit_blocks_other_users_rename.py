"""A rename queues behind its user's limited writes, and holds the mount's rename mutex meanwhile.

Steps: while a write of a user with `--rate 64K` waits, that user moves a file. Another user then moves an unrelated file.
Expected: the other user's rename takes under 5 s. --control sets no limit.
"""

import os
import time

from clients_support import USER_ID
from mount_support import IS_CONTROL, MIB, run_test
from user_support import (
    OTHER_USER_ID,
    create_user_directory,
    exhaust_rate_limit,
    measure_seconds,
    run_script,
    start_as_user,
    start_shared_cluster,
)


def write_output(directory):
    descriptor = os.open(f"{directory}/output", os.O_CREAT | os.O_WRONLY)
    exhaust_rate_limit(directory)
    for _ in range(4):
        os.write(descriptor, bytes(MIB))


def move_file(directory, delay_seconds):
    """Path resolution would wait for the limit before the kernel takes its mutex, so the call is relative to open directories."""
    old, new = (os.open(f"{directory}/{name}", os.O_PATH) for name in ("old", "new"))
    time.sleep(delay_seconds)
    return measure_seconds(lambda: os.rename("file", "file", src_dir_fd=old, dst_dir_fd=new))


def check_rename(cluster):
    start_shared_cluster(cluster, "--servers", 3)
    directories = {user_id: create_user_directory(cluster, user_id)[0] for user_id in (USER_ID, OTHER_USER_ID)}
    for user_id, directory in directories.items():
        run_script(user_id, directory, "mkdir old new; touch old/file").check_returncode()
    if not IS_CONTROL:
        cluster.run_checked("job", "limit", "--user", USER_ID, "--rate", "64K")
    start_as_user(USER_ID, write_output, directories[USER_ID])
    start_as_user(USER_ID, move_file, directories[USER_ID], 4)
    seconds = start_as_user(OTHER_USER_ID, move_file, directories[OTHER_USER_ID], 5).recv()
    return seconds < 5, f"the other user's rename: expected: under 5 s; actual: {seconds} s"


run_test(check_rename)
