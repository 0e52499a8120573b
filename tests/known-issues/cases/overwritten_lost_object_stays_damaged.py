"""`wait` returns once all data has its copies, and rebuilds need no operator.

Steps: a file has its copies on servers 0 and 1. Server 0 dies, and a write fails over. Server 1 dies before the rebuild, and both
are removed. The user restores every byte in place (as `dd conv=notrunc` or `rsync --inplace` does), and reads the file back.
Expected: `wait` succeeds within 45 s, and SEEK_DATA works.
--control: the restore truncates the file first.
"""

import os
import time

from fault_cluster import (
    IS_CONTROL,
    MIB,
    Cluster,
    generate_bytes,
    read_file,
    run_reproducer,
)


def run_scenario():
    cluster = Cluster("--servers", 5, "--mounts", 2, "--capacity", "500M")
    path, content = f"{cluster.mounts[0]}/data", generate_bytes(1, 4 * MIB)
    cluster.run_command("setstripe", "-c", 1, "-o", "0,1", path).check_returncode()
    descriptor = os.open(path, os.O_WRONLY)
    os.write(descriptor, content)
    cluster.control_nodes("kill", "storage-0")
    os.pwrite(descriptor, b"x", 0)
    time.sleep(1)  # Lets the controller record the activation.
    cluster.control_nodes("kill", "storage-1")
    time.sleep(2)
    cluster.run_command("server", "remove", "--force", "0,1").check_returncode()
    time.sleep(5)
    if IS_CONTROL:
        os.ftruncate(descriptor, 0)
    os.pwrite(descriptor, content, 0)
    os.fsync(descriptor)
    os.close(descriptor)
    assert read_file(f"{cluster.mounts[1]}/data") == content, "the restored content differs"
    wait_status = cluster.run_command("wait", "--timeout", 45).returncode
    cluster.run_command("getstripe", path)
    try:
        seek_result = os.lseek(os.open(path, os.O_RDONLY), 0, os.SEEK_DATA)
    except OSError as error:
        seek_result = error
    return wait_status == 0 and seek_result == 0, (
        f"expected a healthy file, actual: wait exited with {wait_status}, SEEK_DATA gave {seek_result}, "
        f"health codes: {cluster.list_health_codes()}"
    )


run_reproducer(run_scenario)
