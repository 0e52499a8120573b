"""`undelete` cannot tell a journal's removal from that of its tree if one process does both, without the directory open.

Steps: a process removes a journal, as a commit does. It then removes the database and the directory by their paths. Undelete the directory.
Expected: only the database returns. --control removes the tree with the directory open, as `rm -r` does.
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
    os.unlink(f"{directory}/database-journal")
    if IS_CONTROL:
        shutil.rmtree(directory)
    else:
        os.unlink(f"{directory}/database")
        os.rmdir(directory)
    cluster.run_checked("undelete", directory)
    names = sorted(os.listdir(directory))
    return names == ["database"], f"expected: ['database']; actual: {names}"


run_test(check_undelete)
