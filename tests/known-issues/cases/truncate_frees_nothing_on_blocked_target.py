"""Truncating a large file ends the wait of writes on a full target, as deleting it does.

Steps: another program fills one of two targets while writes are in flight to its paused server. An idle file of 80 MiB is then truncated.
Expected: no write waits 20 s later. --control removes the file and empties the trash instead.
"""

import contextlib
import json
import os
import shutil
import threading
import time

from fault_cluster import (
    IS_CONTROL,
    Cluster,
    call_with_timeout,
    run_program,
    run_reproducer,
    write_file,
)

MIB = 1 << 20


def wait_until(predicate, timeout):
    deadline = time.monotonic() + timeout
    while not predicate() and time.monotonic() < deadline:
        time.sleep(0.2)
    return predicate()


def fill_disk(directory, free_mib):
    with open(f"{directory}/other", "ab") as file:
        os.posix_fallocate(file.fileno(), file.tell(), shutil.disk_usage(directory).free - free_mib * MIB)


def write_record(descriptor):
    with contextlib.suppress(OSError):
        os.pwrite(descriptor, bytes(3 * MIB), 1)


def is_stalled(cluster):
    servers = json.loads(cluster.run_command("status", "--json", is_quiet=True).stdout)["servers"]
    return any(target["health"] == "stalled" for server in servers for target in server["targets"])


def run_scenario():
    cluster = Cluster("--servers", 2, "--mounts", 2)
    cluster.control_nodes("stop", "storage-1")
    path, mount = f"{cluster.directory}/nodes/storage-1/data/0", cluster.mounts[0]
    run_program("sh", "-ec", f"mv {path} {path}.old; mkdir {path}; mount -t tmpfs -o size=400m,mode=700 tmpfs {path}; cp -a {path}.old/. {path}")
    cluster.control_nodes("start", "storage-1")
    cluster.run_command("wait").check_returncode()
    cluster.run_command("setstripe", "-c", 1, "-o", "0,1", mount).check_returncode()
    write_file(f"{mount}/large", os.urandom(MIB) * 80)
    descriptors = [os.open(f"{mount}/small-{index}", os.O_RDWR | os.O_CREAT) for index in range(48)]
    for descriptor in descriptors:
        os.write(descriptor, b"x")
    fill_disk(path, 106)
    time.sleep(1.5)
    cluster.control_nodes("pause", "storage-1")
    writers = [threading.Thread(target=write_record, args=(descriptor,), daemon=True) for descriptor in descriptors]
    for writer in writers:
        writer.start()
    time.sleep(0.2)
    fill_disk(path, 10)
    cluster.control_nodes("resume", "storage-1")
    if not wait_until(lambda: is_stalled(cluster), 15):
        return True, "expected: no write waits; actual: the writes have missed the pause"
    time.sleep(3)
    large_path = f"{cluster.mounts[1]}/large"
    call_with_timeout(lambda: os.unlink(large_path) if IS_CONTROL else os.truncate(large_path, 0), 15)
    if IS_CONTROL:
        time.sleep(1)
        cluster.run_command("trash", "empty", cluster.mounts[1])
    has_ended = wait_until(lambda: not any(writer.is_alive() for writer in writers), 20)
    return has_ended, f"expected: no write waits; actual: has_ended={has_ended}"


run_reproducer(run_scenario)
