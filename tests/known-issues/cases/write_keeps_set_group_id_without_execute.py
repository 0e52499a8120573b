"""A write by a user outside the file's group keeps the set-group-ID bit of a file without group execute permission.

Steps: root creates a file of mode 2666 (--control: 2676), and another user writes one byte.
Expected: the bit is cleared, as on ext4 since Linux 6.2.
"""

import os
import stat

from clients_support import start_process
from joined_cluster import IS_CONTROL, Cluster, finish_test, write_file

cluster = Cluster(timeout=100, metadata_flags=("--squash-root", "false"))
path = f"{cluster.mount}/shared"
assert write_file(path, b"x") == "ok"
os.chmod(path, 0o2676 if IS_CONTROL else 0o2666)
assert start_process(lambda _: os.write(os.open(path, os.O_WRONLY), b"y"))[0].recv() == 1
mode = stat.S_IMODE(os.stat(path).st_mode)
finish_test(not mode & stat.S_ISGID, "no set-group-ID bit", f"mode {mode:o}")
