"""`undelete` cannot tell a journal's removal from that of its tree if one process does both while the directory is open.

Steps: with the directory open, a process removes a journal, as a commit does, and then the tree. Undelete the directory.
Expected: only the database returns. With --control the directory is open only for the tree's removal.
"""

import os
import shutil

from local_cluster import write_file
from mount_support import IS_CONTROL, run_test


def check_undelete(cluster):
    cluster.start_cluster("--servers", 3)
    directory = f"{cluster.mounts[0]}/run"
    os.mkdir(directory)
    for name in ("database", "database-journal"):
        write_file(f"{directory}/{name}", name.encode())
    if not IS_CONTROL:
        os.open(directory, os.O_RDONLY)
    os.unlink(f"{directory}/database-journal")
    shutil.rmtree(directory)
    cluster.run_checked("undelete", directory)
    names = sorted(os.listdir(directory))
    return names == ["database"], f"expected: ['database']; actual: {names}"


run_test(check_undelete)
