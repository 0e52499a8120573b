"""Starting a drain in a pool of 6 domains lowers the size that `statvfs` reports by 37%.

Steps: on 6 servers, write a file, pause all migrations, and start to drain one server.
Expected: "A server that is down or draining uses the headroom, and does not change what is offered". --control stops the server instead.
"""

import os
import time

from administration_support import IS_CONTROL, run_checked, run_main
from local_cluster import MIB, Cluster, generate_bytes, write_file


def check_size():
    cluster = Cluster("--servers", 6, "--capacity", "120M")
    mount = cluster.mounts[0]
    write_file(f"{mount}/results", generate_bytes(0, 64 * MIB))
    run_checked(cluster, "wait")
    run_checked(cluster, "migration", "pause", "--all")
    before = os.statvfs(mount)
    run_checked(cluster, *(["cluster", "stop"] if IS_CONTROL else ["server", "drain"]), "storage-0")
    time.sleep(3)
    cluster.run_command("df", "-h")
    expected_mib, actual_mib = (usage.f_blocks * usage.f_frsize // MIB for usage in (before, os.statvfs(mount)))
    return actual_mib > 0.9 * expected_mib, f"expected a size of about {expected_mib} MiB, actual {actual_mib} MiB"


run_main(check_size)
