"""`--rate` limits a user's writes beside another user's calls on the same file.

Steps: a user with a limit of 1 MiB/s writes blocks of 16 MiB to a file for 12 s. Another user calls fsync on it five times a second
(--control: never). Expected: at most 48 MiB are written.
"""

import mmap
import os
import time

from clients_support import USER_ID
from mount_support import IS_CONTROL, MIB, run_test
from user_support import OTHER_USER_ID, start_as_user, start_shared_cluster


def write_blocks(path):
    descriptor, buffer = os.open(path, os.O_WRONLY), mmap.mmap(-1, 16 * MIB)
    os.pwrite(descriptor, b"A", 0)
    time.sleep(3)  # A limit takes effect within 2 s.
    deadline, byte_count = time.monotonic() + 12, 0
    while time.monotonic() < deadline:
        byte_count += os.pwrite(descriptor, buffer, 0)
    return byte_count // MIB


def sync_file(path):
    descriptor = os.open(path, os.O_RDONLY)
    while not IS_CONTROL:
        os.fsync(descriptor)
        time.sleep(0.2)


def check_rate_limit(cluster):
    start_shared_cluster(cluster, "--servers", 3)
    cluster.run_checked("job", "limit", "--user", USER_ID, "--rate", "1M")
    path = f"{cluster.mounts[0]}/output"
    os.close(os.open(path, os.O_WRONLY | os.O_CREAT))
    os.chmod(path, 0o666)
    _sync_connection = start_as_user(OTHER_USER_ID, sync_file, path)
    written_mib = start_as_user(USER_ID, write_blocks, path).recv()
    return written_mib <= 48, f"written in 12 s: expected: at most 48 MiB; actual: {written_mib} MiB"


run_test(check_rate_limit)
