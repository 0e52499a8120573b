"""In a pool of 6 domains with the default code, the headroom does not suffice to rebuild one lost server.

Steps: on 6 servers of 150 MiB, write files of 24 MiB until `statvfs` offers under 40 MiB. `ok-to-stop` agrees for one server. Kill and
remove it. Expected: `wait` returns within 60 s. --control stops writing at 200 MiB.
"""

import os
import time

from administration_support import IS_CONTROL, run_checked, run_main
from local_cluster import MIB, Cluster, generate_bytes


def check_rebuild():
    cluster = Cluster("--servers", 6, "--capacity", "150M")
    mount, block, file_count = cluster.mounts[0], generate_bytes(0, MIB), 0
    run_checked(cluster, "wait")
    while os.statvfs(mount).f_bavail * os.statvfs(mount).f_frsize > (200 if IS_CONTROL else 40) * MIB:
        with open(f"{mount}/{file_count}", "wb", buffering=0) as file:
            file.writelines(block for _ in range(24))
        file_count += 1
        time.sleep(0.7)
    time.sleep(12)
    cluster.run_command("df", "-h")
    cluster.run_command("server", "ok-to-stop", "storage-0")
    run_checked(cluster, "cluster", "kill", "storage-0")
    time.sleep(3)
    run_checked(cluster, "server", "remove", "storage-0")
    cluster.run_command("wait", "--timeout", 60, timeout=70, is_quiet=True)
    cluster.run_command("status")
    degraded_count = cluster.get_status()["data"]["degraded_object_count"]
    return degraded_count == 0, f"expected 0 degraded groups 60 s after the loss, actual {degraded_count} in {file_count} files"


run_main(check_rebuild)
