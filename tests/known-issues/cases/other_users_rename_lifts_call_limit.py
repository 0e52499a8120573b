"""`--calls` limits a user's changes of names beside another user's renames.

Steps: two users have limits of 5 and 1 calls per second, and their own directories on one mount. The second renames directories from four
threads (--control: one). The first creates directories from one thread for 10 s. Expected: at most 100 directories.
"""

import os
import threading
import time

from clients_support import USER_ID
from mount_support import IS_CONTROL, run_test
from user_support import (
    OTHER_USER_ID,
    create_user_directory,
    start_as_user,
    start_shared_cluster,
)

THREAD_COUNT = 1 if IS_CONTROL else 4


def rename_repeatedly(paths):
    while True:
        os.rename(*paths)
        paths.reverse()


def run_renames(directory):
    for index in range(THREAD_COUNT):
        paths = [f"{directory}/{index}{suffix}/entry" for suffix in "ab"]
        threading.Thread(target=rename_repeatedly, args=(paths,)).start()
    threading.Event().wait()


def create_directories(directory):
    os.chdir(directory)
    os.mkdir("first")
    time.sleep(7)  # The limits take effect, and the other user's renames queue.
    deadline, directory_count = time.monotonic() + 10, 0
    while time.monotonic() < deadline:
        os.mkdir(str(directory_count))
        directory_count += 1
    return directory_count


def check_call_limit(cluster):
    start_shared_cluster(cluster, "--servers", 3)
    cluster.run_checked("job", "limit", "--user", USER_ID, "--calls", 5)
    cluster.run_checked("job", "limit", "--user", OTHER_USER_ID, "--calls", 1)
    directory, other_directory = (create_user_directory(cluster, user_id)[0] for user_id in (USER_ID, OTHER_USER_ID))
    for name in [f"{index}{suffix}" for index in range(THREAD_COUNT) for suffix in ("a", "b", "a/entry")]:
        os.mkdir(f"{other_directory}/{name}")
        os.chown(f"{other_directory}/{name}", OTHER_USER_ID, OTHER_USER_ID)
    start_as_user(OTHER_USER_ID, run_renames, other_directory)
    directory_count = start_as_user(USER_ID, create_directories, directory).recv()
    return directory_count <= 100, f"created in 10 s: expected: at most 100 directories; actual: {directory_count} directories"


run_test(check_call_limit)
