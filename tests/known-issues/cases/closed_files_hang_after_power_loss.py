"""After a reboot, only a file that was open for writing waits for its other copy.

Steps: 60 files with two copies are written, closed and sealed. One other file is open for writing. All nodes are killed and lose their records in
/dev/shm, as in a power loss. All restart, except storage-0. A job then sets the times of each closed file, as `touch -c` does.
--truncate: it truncates them instead.
Expected: each closed file is readable within 20 s.
--control: no file is open for writing at the power loss.
"""

import concurrent.futures
import os
import sys
import time

from fault_cluster import (
    IS_CONTROL,
    KIB,
    Cluster,
    call_with_timeout,
    generate_bytes,
    get_counter_directory,
    read_file,
    run_reproducer,
    write_file,
)

FILE_COUNT, CALL_TIMEOUT = 60, 20


def count_unfinished_calls(function, paths, timeout):
    with concurrent.futures.ThreadPoolExecutor(len(paths)) as executor:
        return sum(executor.map(lambda path: call_with_timeout(lambda: function(path), timeout)[0] != "ok", paths))


def run_scenario():
    cluster = Cluster("--servers", 4, "--mounts", 3, "--capacity", "300M")
    os.mkdir(f"{cluster.mounts[0]}/job")
    cluster.run_command("setstripe", "-c", 2, f"{cluster.mounts[0]}/job").check_returncode()
    paths = [[f"{mount}/job/closed-{index}" for index in range(FILE_COUNT)] for mount in cluster.mounts[:3]]
    for path in paths[0]:
        write_file(path, generate_bytes(path, 64 * KIB))
    cluster.run_command("setstripe", "-c", 4, "-S", "64K", f"{cluster.mounts[0]}/job/open").check_returncode()
    descriptor = os.open(f"{cluster.mounts[0]}/job/open", os.O_WRONLY)
    os.write(descriptor, generate_bytes(0, 448 * KIB))
    if IS_CONTROL:
        os.close(descriptor)
    time.sleep(10)
    if not IS_CONTROL:
        os.write(descriptor, generate_bytes(1, 448 * KIB))

    nodes = [name for name in cluster.get_process_ids() if name.startswith(("meta", "storage"))]
    cluster.control_nodes("kill", *nodes)
    for name in os.listdir(get_counter_directory()):
        os.unlink(f"{get_counter_directory()}/{name}")
    cluster.control_nodes("start", *(node for node in nodes if node != "storage-0"))
    time.sleep(6)
    count_before = cluster.get_status()["data"]["unavailable_file_count"]
    if "--truncate" in sys.argv:
        count_unfinished_calls(lambda path: os.truncate(path, KIB), paths[1], 3)
    else:
        count_unfinished_calls(os.utime, paths[1], 3)
    count_after = cluster.get_status()["data"]["unavailable_file_count"]
    cluster.run_command("status")
    cluster.run_command("server", "remove", 0)
    read_count = count_unfinished_calls(read_file, paths[2], CALL_TIMEOUT)
    return read_count == 0, (
        f"expected all {FILE_COUNT} closed files to stay readable, actual: {read_count} reads hang; "
        f"unavailable files: {count_before} after the restart, then {count_after}"
    )


run_reproducer(run_scenario)
