"""As on ext4, permissions are checked at open, and an open directory stays readable.

Steps: a user opens a directory, removes its read permission, and lists it through the descriptor. With --control the directory is local.
Expected: its entry.
"""

import os

from clients_support import capture_result, receive_result, start_process
from mount_support import IS_CONTROL, run_test


def list_after_chmod(_connection, directory):
    os.makedirs(f"{directory}/entry")
    descriptor = os.open(directory, os.O_RDONLY)
    os.fchmod(descriptor, 0o300)
    return capture_result(os.listdir, descriptor)


def check_listing(cluster):
    cluster.start_cluster()
    parent = f"{cluster.directory if IS_CONTROL else cluster.mounts[0]}/scratch"
    os.mkdir(parent)
    os.chmod(parent, 0o777)
    os.chdir(parent)
    result = receive_result(start_process(list_after_chmod, "run")[0])
    return result == ["entry"], f"readdir after chmod: expected: ['entry']; actual: {result}"


run_test(check_listing)
