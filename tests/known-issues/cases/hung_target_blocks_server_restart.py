"""A restarted server whose target's file system hangs registers without that target, and then never serves its other one.

Steps: stop a server with two targets, cover one with a FUSE mount that answers no request, and start the server.
Expected: with a target timeout of 3 s, it is up after 25 s. --control deletes the counter records first, as a reboot does.
"""

import ctypes
import os
import time
from pathlib import Path

from fault_cluster import get_counter_directory, run_program
from local_cluster import generate_bytes, write_file
from mount_support import IS_CONTROL, MIB, run_test


def hide_counter_records():
    os.makedirs(get_counter_directory(), 0o700, exist_ok=True)
    run_program("mount", "-t", "tmpfs", "-o", "mode=700", "tmpfs", get_counter_directory())


def check_restart(cluster):
    os.environ["STRIPEFS_TARGET_TIMEOUT_SECONDS"] = "3"
    hide_counter_records()
    cluster.start_cluster("--servers", 3, "--targets", 2)
    write_file(f"{cluster.mounts[0]}/file", generate_bytes(1, 8 * MIB))
    cluster.run_checked("cluster", "stop", "storage-0")
    if IS_CONTROL:
        hide_counter_records()
    options = f"fd={os.open('/dev/fuse', os.O_RDWR)},rootmode=40000,user_id=0,group_id=0"
    target_path = f"{cluster.directory}/nodes/storage-0/data/0"
    assert ctypes.CDLL(None).mount(b"hung", target_path.encode(), b"fuse", 0, options.encode()) == 0, f"cannot cover {target_path}"
    cluster.run_command("cluster", "start", "storage-0", timeout=20)
    time.sleep(25)
    is_up = next(server["is_up"] for server in cluster.query_json("server", "list") if server["name"] == "storage-0")
    has_omitted_target = "starting without a target" in Path(cluster.directory, "log/storage-0.log").read_text()
    return is_up, f"expected: storage-0 is up; actual: is_up={is_up}, has_omitted_target={has_omitted_target}"


run_test(check_restart)
