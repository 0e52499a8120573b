"""A rename that replaces a closed file in a quota tree gets EDQUOT, although the usage would not change.

Steps: a tree with a 50 MiB quota holds one closed file of 30 MiB. After 15 s, rename another 30 MiB file over it from outside the tree.
Expected: success; an unlinked file is charged only "until its last close". --control unlinks the old file 15 s before the rename.
"""

import os
import time

from administration_support import IS_CONTROL, run_checked, run_main
from local_cluster import MIB, Cluster, call_with_timeout, generate_bytes, write_file


def check_rename():
    cluster = Cluster("--servers", 4)
    mount = cluster.mounts[0]
    os.mkdir(f"{mount}/project")
    run_checked(cluster, "quota", "set", "--bytes", "50M", f"{mount}/project")
    time.sleep(2)
    write_file(f"{mount}/project/checkpoint", generate_bytes(0, 30 * MIB))
    write_file(f"{mount}/new", generate_bytes(1, 30 * MIB))
    if IS_CONTROL:
        os.unlink(f"{mount}/project/checkpoint")
    time.sleep(15)
    state, value, _ = call_with_timeout(lambda: os.rename(f"{mount}/new", f"{mount}/project/checkpoint"), 20)
    cluster.run_command("quota", "show")
    return state == "ok", f"expected a rename that leaves 30 of 50 MiB used, actual {state} {value!r}"


run_main(check_rename)
