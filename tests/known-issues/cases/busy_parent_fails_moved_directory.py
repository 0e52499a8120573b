"""A file opens by its new path after another mount has moved its directory out of a busy parent.

Steps: a mount has read old/job/data once and closed it. Eight processes there create and delete files in old (--control: in other).
Another mount renames old/job to new/job. A user on the first mount then opens new/job/data twice.
Expected: each open succeeds.
"""

import errno
import os
import pathlib
import signal
import time

from clients_support import start_process
from mount_support import IS_CONTROL, run_test

CREATOR_COUNT, OPEN_COUNT = 8, 2


def create_temporary_files(_connection, path):
    while True:
        os.close(os.open(path, os.O_CREAT | os.O_WRONLY))
        os.unlink(path)


def list_open_errors(_connection, path):
    errors = []
    for _ in range(OPEN_COUNT):
        try:
            os.close(os.open(path, os.O_RDONLY))
        except OSError as error:
            errors.append(errno.errorcode[error.errno])
    return errors


def check_opens(cluster):
    cluster.start_cluster("--servers", "3", "--mounts", "2")
    local, remote = cluster.mounts[:2]
    os.umask(0)
    for name in ("old", "old/job", "new", "other"):
        os.mkdir(f"{remote}/{name}")
    pathlib.Path(f"{remote}/old/job/data").write_bytes(b"data")
    pathlib.Path(f"{local}/old/job/data").read_bytes()
    busy_directory = f"{local}/{'other' if IS_CONTROL else 'old'}"
    creator_ids = [start_process(create_temporary_files, f"{busy_directory}/{index}")[1] for index in range(CREATOR_COUNT)]
    time.sleep(0.5)
    os.rename(f"{remote}/old/job", f"{remote}/new/job")
    errors = start_process(list_open_errors, f"{local}/new/job/data")[0].recv()
    for process_id in creator_ids:
        os.kill(process_id, signal.SIGKILL)
        os.waitpid(process_id, 0)
    return not errors, f"errors of {OPEN_COUNT} opens of the new path: expected: none; actual: {', '.join(errors) or 'none'}"


run_test(check_opens, 60)
