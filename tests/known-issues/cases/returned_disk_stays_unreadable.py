"""fsynced data survives restarts and any one lost disk.

Steps: two servers hold six fsynced, open files. Both are killed and start with an empty disk in place of theirs.
Then storage-0 gets its original disk back, so only one disk is lost.
Expected: all files are readable within 25 s.
--control: storage-0 never starts without its disk.
"""

import os
import shutil
import time

from fault_cluster import (
    IS_CONTROL,
    MIB,
    Cluster,
    call_with_timeout,
    generate_bytes,
    read_file,
    run_reproducer,
    wait_until,
)

FILE_COUNT = 6


def run_scenario():
    cluster = Cluster("--servers", os.environ.get("SERVER_COUNT", "2"), "--mounts", 2, "--capacity", "400M")
    content = generate_bytes(0, MIB)
    cluster.run_command("setstripe", "-c", 1, "-N", 2, "-o", "0,1", cluster.mounts[0]).check_returncode()
    for index in range(FILE_COUNT):
        descriptor = os.open(f"{cluster.mounts[0]}/{index}", os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, content)
        os.fsync(descriptor)
    targets = [cluster.get_target_directory(index) for index in (0, 1)]
    cluster.control_nodes("kill", "storage-0", "storage-1")
    for target in targets:
        os.rename(target, f"{target}.original")
        os.mkdir(target, 0o700)
    cluster.control_nodes("start", *([] if IS_CONTROL else ["storage-0"]), "storage-1")

    def list_failures():
        paths = [f"{cluster.mounts[1]}/{index}" for index in range(FILE_COUNT)]
        results = [(path, call_with_timeout(lambda path=path: read_file(path) == content, 1.5)) for path in paths]
        return [(path, result[:2]) for path, result in results if result[1] is not True]

    time.sleep(6)
    list_failures()
    if not IS_CONTROL:
        cluster.control_nodes("stop", "storage-0")
    shutil.rmtree(targets[0])
    os.rename(f"{targets[0]}.original", targets[0])
    cluster.control_nodes("start", "storage-0")
    wait_until(lambda: not list_failures(), 25)
    failures = list_failures()
    cluster.run_command("status")
    for path, _ in failures[:2]:
        cluster.run_command("getstripe", path, timeout=8)
    return not failures, f"expected {FILE_COUNT} readable files, actual: {len(failures)} fail: {[result for _, result in failures[:1]]}"


run_reproducer(run_scenario)
