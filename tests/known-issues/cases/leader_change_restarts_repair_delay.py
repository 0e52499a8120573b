"""The rebuild starts after 5 minutes for a server that is down. This script takes 6 minutes.

Steps: 20 files with two copies are written and closed. One of four servers dies. After 200 s, the metadata leader restarts.
Expected: no object is degraded 345 s after the server's death.
--control: the leader does not restart.
"""

import time

from fault_cluster import (
    IS_CONTROL,
    KIB,
    Cluster,
    generate_bytes,
    run_reproducer,
    write_file,
)

RESTART_SECONDS, CHECK_SECONDS = 200, 345


def run_scenario():
    cluster = Cluster("--servers", 4, "--capacity", "300M")
    for index in range(20):
        write_file(f"{cluster.mounts[0]}/file-{index}", generate_bytes(index, 64 * KIB))
    time.sleep(10)
    cluster.control_nodes("kill", "storage-0")
    time.sleep(RESTART_SECONDS)
    initial_count = cluster.get_status()["data"]["degraded_object_count"]
    assert initial_count > 0, "storage-0 holds no replica"
    if not IS_CONTROL:
        leader = cluster.find_leader()
        cluster.control_nodes("stop", leader)
        cluster.control_nodes("start", leader)
    time.sleep(CHECK_SECONDS - RESTART_SECONDS)
    degraded_count = cluster.get_status()["data"]["degraded_object_count"]
    return degraded_count == 0, f"expected 0 degraded objects after {CHECK_SECONDS} s, actual: {degraded_count} of {initial_count}"


run_reproducer(run_scenario, 400)
