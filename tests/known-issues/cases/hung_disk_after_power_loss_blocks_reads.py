"""After a power loss, one hung disk blocks the reads of a file that has an intact copy of each object.

Steps: all servers are killed while a synced file is open, and lose their records in /dev/shm (--control: keep them). At their start, a
file lease blocks the `open` of one target. Expected: the file is readable within 12 s.
"""

import fcntl
import os
import pathlib
import subprocess
import time

from fault_cluster import (
    CLEANUP_ACTIONS,
    IS_CONTROL,
    Cluster,
    call_with_timeout,
    get_counter_directory,
    run_reproducer,
)


def block_opens(path):
    descriptor = os.open(path, os.O_RDONLY)
    while True:
        try:
            fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_WRLCK)
            break
        except BlockingIOError:
            time.sleep(0.1)
    # Without an owner, a waiting `open` sends no SIGIO.
    fcntl.fcntl(descriptor, fcntl.F_SETOWN, 0)


def run_scenario():
    cluster, content = Cluster("--servers", 4, "--targets", 2, "--mounts", 2, "--capacity", "200M"), os.urandom(8 << 16)
    cluster.run_command("setstripe", "-c", 8, "-S", "64K", "stripefs:/file").check_returncode()
    descriptor = os.open(f"{cluster.mounts[0]}/file", os.O_WRONLY)
    os.write(descriptor, content)
    os.fsync(descriptor)
    # Another process keeps the file open, because each child of this one would flush it during the outage.
    CLEANUP_ACTIONS.append(subprocess.Popen(["sleep", "infinity"], stdout=descriptor).kill)
    os.close(descriptor)
    nodes = [name for name in cluster.get_process_ids() if name.startswith(("meta", "storage"))]
    cluster.control_nodes("kill", *nodes)
    for name in [] if IS_CONTROL else os.listdir(get_counter_directory()):
        os.unlink(f"{get_counter_directory()}/{name}")
    cluster.control_nodes("start", *(node for node in nodes if node != "storage-0"))
    block_opens(f"{cluster.directory}/nodes/storage-0/data/1/stripefs-target")
    os.environ["STRIPEFS_TARGET_TIMEOUT_SECONDS"] = "3"
    cluster.control_nodes("start", "storage-0")
    result = call_with_timeout(lambda: pathlib.Path(f"{cluster.mounts[1]}/file").read_bytes() == content, 12)[:2]
    return result == ("ok", True), f"the read beside a hung disk: expected: ('ok', True); actual: {result}"


run_reproducer(run_scenario)
