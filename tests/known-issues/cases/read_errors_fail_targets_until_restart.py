"""A disk that fails all reads for a while counts as stalled, and then returns.

Steps: two servers with ext4 disks hold 20 fsynced files of 300 extents each. The servers restart, and their files leave the page cache,
as with data that was written long ago. Both disks fail their reads for 3 s, while a program reads one file. No stored byte changes.
Expected: every file is readable again without an operator.
--control: each file is read once before the fault and only the segments leave the page cache, so no read of the index fails.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from fault_cluster import (
    IS_CONTROL,
    Cluster,
    FaultDisk,
    call_with_timeout,
    generate_bytes,
    log_message,
    read_file,
    run_reproducer,
    wait_until,
)

FILE_COUNT, EXTENT_COUNT, EXTENT_SIZE = 20, 300, 1000
RECOVERY_TIMEOUT = 20


def run_scenario():
    cluster, content = Cluster("--servers", 2, "--mounts", 4), generate_bytes(1, EXTENT_COUNT * EXTENT_SIZE)

    def count_unreadable_files(mount):
        results = ThreadPoolExecutor(FILE_COUNT).map(
            lambda index: call_with_timeout(lambda: read_file(f"{mount}/{index}"), 5), range(FILE_COUNT)
        )
        return sum(value != content for _, value, _ in results)

    for index in range(FILE_COUNT):
        with open(f"{cluster.mounts[0]}/{index}", "wb", buffering=0) as file:
            file.writelines(content[offset : offset + EXTENT_SIZE] for offset in range(0, len(content), EXTENT_SIZE))
            os.fsync(file.fileno())
    time.sleep(7)
    cluster.control_nodes("stop", "storage-0", "storage-1")
    disks = [FaultDisk(cluster.get_target_directory(index)) for index in (0, 1)]
    cluster.control_nodes("start", "storage-0", "storage-1")
    cluster.run_command("server", "add", "--count", 3).check_returncode()
    cluster.run_command("wait").check_returncode()
    if IS_CONTROL:
        assert count_unreadable_files(cluster.mounts[3]) == 0
    time.sleep(2)
    for disk in disks:
        disk.evict_cache("segment" if IS_CONTROL else "")
        disk.set_mode(disk.FAILING_READS)
    outcome, value, seconds = call_with_timeout(lambda: len(read_file(f"{cluster.mounts[1]}/10")), 3)
    log_message("read during the fault:", outcome, value, seconds)
    time.sleep(max(0, 3 - seconds))
    for disk in disks:
        disk.set_mode(disk.HEALTHY)
    wait_until(lambda: count_unreadable_files(cluster.mounts[2]) == 0, RECOVERY_TIMEOUT)
    unreadable_count, health_codes = count_unreadable_files(cluster.mounts[2]), cluster.list_health_codes()
    cluster.run_command("status")
    log_message(*[line for line in cluster.read_log("storage-0").splitlines() if "ERROR" in line][:2])
    cluster.control_nodes("stop", "storage-0", "storage-1")
    cluster.control_nodes("start", "storage-0", "storage-1")
    time.sleep(5)
    return unreadable_count == 0, (
        f"expected 0 unreadable files within {RECOVERY_TIMEOUT} s after the read errors, actual: {unreadable_count} of {FILE_COUNT} "
        f"with health codes {health_codes}, and {count_unreadable_files(cluster.mounts[3])} after a restart"
    )


run_reproducer(run_scenario)
