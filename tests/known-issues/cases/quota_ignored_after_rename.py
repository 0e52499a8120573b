"""A file that is renamed into a quota tree is written without any limit.

Steps: set a 64 MiB tree quota. Outside the tree, write 4 KiB to a file and close it, while a reader (such as `tail -f`) keeps it open.
After 12 s, rename it into the tree. After another 4 s, open it again and append up to 400 MiB.
Expected: EDQUOT before 70 MiB. --control omits the reader. --chown uses a user quota and chown instead of a tree and rename.
"""

import errno
import os
import sys
import time

from administration_support import IS_CONTROL, run_checked, run_main
from local_cluster import KIB, MIB, Cluster, generate_bytes, write_file


def check_quota():
    cluster = Cluster("--servers", 4)
    mount, uses_chown = cluster.mounts[0], "--chown" in sys.argv
    path = f"{mount}/output"
    os.mkdir(f"{mount}/project")
    run_checked(cluster, "quota", "set", "--bytes", "64M", *(["--user", 1001] if uses_chown else [f"{mount}/project"]))
    time.sleep(2)
    write_file(path, b"")
    reader = None if IS_CONTROL else open(path, "rb")  # noqa: SIM115
    with open(path, "ab") as file:
        file.write(bytes(4 * KIB))
    time.sleep(12)
    if uses_chown:
        os.chown(path, 1001, -1)
    else:
        os.rename(path, path := f"{mount}/project/output")
    time.sleep(4)
    written_mib = 0
    with open(path, "ab", buffering=0) as file:
        try:
            while written_mib < 400:
                file.write(generate_bytes(written_mib, MIB))
                written_mib += 1
        except OSError as error:
            if error.errno != errno.EDQUOT:
                raise
        cluster.run_command("quota", "show")
        try:
            file.close()
        except OSError:
            pass
    if reader:
        reader.close()
    return written_mib < 70, f"expected EDQUOT before 70 MiB under a 64 MiB quota, actual {written_mib} MiB written"


run_main(check_quota)
