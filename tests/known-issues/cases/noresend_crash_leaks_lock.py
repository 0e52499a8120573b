"""The last close of a file releases its flock lock, also across a worker crash.

Steps: a process on a `noresend` mount (--control: a default mount) locks 300 files with flock, and exits. The worker is killed right after
that. Another mount then locks each file.
Expected: every file can be locked.
"""

import fcntl
import os
import signal
import time

from clients_support import capture_result, start_mount, start_process
from mount_support import IS_CONTROL, find_worker_id, run_test

ATTEMPT_COUNT, FILE_COUNT = 8, 300


def lock_and_close(path):
    with open(path) as file:
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)


def lock_files(_connection, directory):
    for index in range(FILE_COUNT):
        fcntl.flock(os.open(f"{directory}/{index}", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)


def list_locked_files(directory):
    return [name for name in os.listdir(directory) if capture_result(lock_and_close, f"{directory}/{name}") == "EAGAIN"]


def check_locks(cluster):
    cluster.start_cluster()
    for index in range(ATTEMPT_COUNT):
        mount, supervisor_id = start_mount(cluster, f"compute{index}", "rw" if IS_CONTROL else "noresend")
        directory, worker_id = f"{cluster.mounts[0]}/{index}", find_worker_id(supervisor_id)
        os.mkdir(directory)
        connection, process_id = start_process(lock_files, f"{mount}/{index}", user_id=0)
        os.waitpid(process_id, 0)
        os.kill(worker_id, signal.SIGKILL)
        connection.recv()
        time.sleep(1.5)
        if list_locked_files(directory):
            time.sleep(10)
            if names := list_locked_files(directory):
                return False, f"locked files 10 s after their holder's exit (attempt {index + 1}): expected: none; actual: {names}"
        os.kill(supervisor_id, signal.SIGTERM)
    return True, f"no lock remained in {ATTEMPT_COUNT} attempts"


run_test(check_locks)
