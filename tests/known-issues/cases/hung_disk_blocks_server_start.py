"""Data survives a power loss of every server and one lost disk, and a server omits an unreadable target.

Steps: each server has two disks, and a file is open for writing. One disk of storage-0 stops answering (fault_disk.c below ext4).
All nodes are killed and lose their records in /dev/shm, as in a power loss, and restart.
Expected: within 45 s, storage-0 serves its healthy disk, and the file is readable.
--control: the disk fails each request with EIO instead.
"""

import os
import time

from fault_cluster import (
    IS_CONTROL,
    KIB,
    Cluster,
    FaultDisk,
    call_with_timeout,
    generate_bytes,
    get_counter_directory,
    read_file,
    run_reproducer,
    wait_until,
)

START_TIMEOUT = 45


def run_scenario():
    cluster = Cluster("--servers", 4, "--targets", 2, "--mounts", 2, "--capacity", "200M")
    cluster.control_nodes("stop", "storage-0")
    disk = FaultDisk(cluster.get_target_directory(0, 1))
    cluster.control_nodes("start", "storage-0")
    cluster.run_command("wait").check_returncode()
    cluster.run_command("setstripe", "-c", 8, "-S", "64K", f"{cluster.mounts[0]}/data").check_returncode()
    descriptor, content = os.open(f"{cluster.mounts[0]}/data", os.O_WRONLY), generate_bytes(0, 512 * KIB)
    os.write(descriptor, content)
    os.fsync(descriptor)
    time.sleep(1)

    nodes = [name for name in cluster.get_process_ids() if name.startswith(("meta", "storage"))]
    cluster.control_nodes("kill", *nodes)
    for name in os.listdir(get_counter_directory()):
        os.unlink(f"{get_counter_directory()}/{name}")
    disk.set_mode(disk.FAILING if IS_CONTROL else disk.HUNG)
    cluster.control_nodes("start", *(node for node in nodes if node != "storage-0"))
    call_with_timeout(lambda: cluster.run_command("cluster", "start", "storage-0", timeout=90, is_quiet=True), 3)
    is_up = wait_until(lambda: cluster.get_status()["servers"][0]["is_up"], START_TIMEOUT)
    cluster.run_command("status")
    print(cluster.read_log("storage-0")[-600:])
    outcome, value, _ = call_with_timeout(lambda: read_file(f"{cluster.mounts[1]}/data"), 6)
    return is_up and value == content, (
        f"expected storage-0 to start without its bad disk within {START_TIMEOUT} s, "
        f"actual: is_up is {is_up}, and the read of the file gives: {outcome}"
    )


run_reproducer(run_scenario)
