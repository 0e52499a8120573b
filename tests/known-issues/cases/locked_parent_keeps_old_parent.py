"""`..` follows another mount's rename of a directory whose old parent is busy.

Steps: a mount has old/job open, and eight of its processes create and delete directories in old (--control: in other).
Another mount renames old/job to new/job, and the first creates ../result relative to that directory. Expected: the result is in new.
"""

import os

from clients_support import start_process
from mount_support import IS_CONTROL, run_test

CREATOR_COUNT = 8


def repeat_changes(connection, path):
    connection.send("ready")
    while not connection.poll():
        os.mkdir(path)
        os.rmdir(path)
    return "stopped"


def check_parent(cluster):
    cluster.start_cluster("--servers", "3", "--mounts", "2")
    local, remote = cluster.mounts[:2]
    os.umask(0)
    for name in ("old", "old/job", "new", "other"):
        os.mkdir(f"{remote}/{name}")
    descriptor = os.open(f"{local}/old/job", os.O_RDONLY)
    busy_directory = f"{local}/{'other' if IS_CONTROL else 'old'}"
    connections = [start_process(repeat_changes, f"{busy_directory}/{index}")[0] for index in range(CREATOR_COUNT)]
    for connection in connections:
        connection.recv()
    os.rename(f"{remote}/old/job", f"{remote}/new/job")
    os.mkdir("../result", dir_fd=descriptor)
    for connection in connections:
        connection.send("stop")
        connection.recv()
    parents = [name for name in ("old", "new") if os.path.exists(f"{remote}/{name}/result")]
    return parents == ["new"], f"directory of ../result: expected: new; actual: {', '.join(parents)}"


run_test(check_parent)
