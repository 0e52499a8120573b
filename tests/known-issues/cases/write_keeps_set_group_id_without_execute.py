"""A write by a user outside the file's group clears the set-group-ID bit, also without group execute permission.

Steps: a user opens root's file. Another mount sets the mode 2666 (--control: 2676), and the user writes one byte.
Expected: the bit is cleared, as on ext4 since Linux 6.2.
"""

import os
import stat

from clients_support import start_process
from joined_cluster import IS_CONTROL, Cluster, finish_test, write_file


def write_byte(connection, path):
    descriptor = os.open(path, os.O_WRONLY)
    connection.send("opened")
    connection.recv()
    return os.write(descriptor, b"y")


cluster = Cluster(timeout=100, metadata_flags=("--squash-root", "false"))
remote_path = f"{cluster.add_client('c1')}/shared"
assert write_file(remote_path, b"x") == "ok"
os.chmod(remote_path, 0o666)
connection = start_process(write_byte, f"{cluster.mount}/shared")[0]
assert connection.recv() == "opened"
os.chmod(remote_path, 0o2676 if IS_CONTROL else 0o2666)
connection.send("continue")
assert connection.recv() == 1
mode = stat.S_IMODE(os.stat(remote_path).st_mode)
finish_test(not mode & stat.S_ISGID, "no set-group-ID bit", f"mode {mode:o}")
