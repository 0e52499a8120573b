"""A restripe that needs more space than the old layout takes the pool's headroom, so a lost server is never rebuilt.

Steps: on 7 servers of 200 MiB, store 640 MiB with the default code 4+1. Run `migrate -S 128K` on it; stripe units under 256 KiB are stored
as whole copies. Then kill and remove one server.
Expected: the restripes that do not fit below the headroom abort, and `wait` returns within 60 s. --control omits `migrate`.
"""

import os
import time

from administration_support import IS_CONTROL, run_checked, run_main
from local_cluster import MIB, Cluster, generate_bytes, log_message, write_file


def check_rebuild():
    cluster = Cluster("--servers", 7, "--capacity", "200M")
    directory = f"{cluster.mounts[0]}/results"
    os.mkdir(directory)
    for index in range(20):
        write_file(f"{directory}/{index}", generate_bytes(index, 32 * MIB))
    time.sleep(6)
    cluster.run_command("df", "-h")
    if not IS_CONTROL:
        result = cluster.run_command("migrate", "-S", "128K", directory, is_quiet=True)
        log_message(f"migrate: status {result.returncode}, {len(result.stdout.splitlines())} of 20 files restriped")
    time.sleep(4)
    cluster.run_command("df", "-h")
    available_mib = sum(target["available_bytes"] for target in cluster.get_targets()) // MIB
    run_checked(cluster, "cluster", "kill", "storage-0")
    time.sleep(3)
    run_checked(cluster, "server", "remove", "storage-0")
    cluster.run_command("wait", "--timeout", 60, timeout=70, is_quiet=True)
    degraded_count = cluster.get_status()["data"]["degraded_object_count"]
    return available_mib >= 170 or degraded_count == 0, (
        f"expected 170 MiB of headroom and 0 degraded objects 60 s after the loss, actual {available_mib} MiB and {degraded_count}"
    )


run_main(check_rebuild)
