"""64 KiB overwrites of small coded files get ENOSPC after an approved stop.

At least 7% of the pool's size is still offered. The control stops no server.
"""

import errno
import os
import time

from administration_support import IS_CONTROL, run_checked, run_main
from local_cluster import KIB, MIB, Cluster, generate_bytes

FILE_MIB = 12


def run_scenario():
    cluster = Cluster("--servers", 7, "--capacity", "64M")
    mount, block, paths = cluster.mounts[0], generate_bytes(0, MIB), []
    while (usage := os.statvfs(mount)).f_bavail * usage.f_frsize > 36 * MIB:
        paths.append(f"{mount}/{len(paths)}")
        with open(paths[-1], "wb", buffering=0) as file:
            file.writelines([block] * FILE_MIB)
        time.sleep(1.5 if len(paths) > 12 else 0.2)
    time.sleep(3)
    usage = os.statvfs(mount)
    expected = f"expected: all overwrites succeed with {usage.f_bavail / usage.f_blocks:.0%} offered"
    cluster.run_command("server", "ok-to-stop", "storage-0").check_returncode()
    if not IS_CONTROL:
        run_checked(cluster, "cluster", "stop", "storage-0")
    deadline = time.monotonic() + 80
    for index, path in enumerate(paths):
        try:
            with open(path, "r+b", buffering=0) as file:
                file.writelines([block[: 64 * KIB]] * (16 * FILE_MIB))
        except OSError as error:
            cluster.run_command("df", "-h")
            cluster.run_command("migration", "list")
            return False, f"{expected}; actual: {errno.errorcode[error.errno]} in file {index + 1} of {len(paths)}"
        if time.monotonic() > deadline:
            break
    return True, f"{expected}; actual: no error in {index + 1} files"


run_main(run_scenario)
