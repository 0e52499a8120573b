"""Overwrites of a released file store new bytes, also in a pool that has only its headroom left.

Steps: on 4 servers of 64 MiB, release a file of 16 MiB, fill the pool, and overwrite the file.
Expected: the pool keeps its headroom. --control archives the file without releasing it.
"""

import errno
import json
import time

from administration_support import IS_CONTROL, run_checked, run_main
from local_cluster import MIB, Cluster, generate_bytes, write_file


def check_headroom():
    cluster, block = Cluster("--servers", 4, "--capacity", "64M"), generate_bytes(0, MIB)
    path = f"{cluster.mounts[0]}/file"
    write_file(path, block * 16)
    for command in ["archive"] if IS_CONTROL else ["archive", "release"]:
        run_checked(cluster, command, path)
    time.sleep(3)
    try:
        with open(f"{cluster.mounts[0]}/filler", "wb", buffering=0) as file:
            for _ in range(128):
                file.write(block)
                time.sleep(0.05)
    except OSError as error:
        if error.errno != errno.ENOSPC:
            raise
    with open(path, "r+b", buffering=0) as file:
        file.writelines([block] * 16)
    time.sleep(3)
    targets = json.loads(run_checked(cluster, "df", "--json", is_quiet=True).stdout)["targets"]
    available_mib = sum(target["space"]["available_bytes"] for target in targets) // MIB
    return available_mib >= 42, f"expected at least 42 MiB of headroom, actual {available_mib} MiB"


run_main(check_headroom)
