"""A full target keeps taking one write for each idle object of which it is a backup, until even its deletions wait for space.

Steps: append 960 KiB to each of 800 files that have a copy on a disk of 512 MiB. Delete them all.
Expected: that target is healthy and empty. --control appends the same records to 4 files.
"""

import functools
import os
import time

from clients_support import poll_condition
from fault_cluster import call_with_timeout
from local_cluster import generate_bytes
from mount_support import IS_CONTROL, run_test
from space_support import move_to_small_disks

RECORD_COUNT = 800
FILE_COUNT = 4 if IS_CONTROL else RECORD_COUNT


def check_target(cluster):
    cluster.start_cluster("--servers", 3)
    move_to_small_disks(cluster, ["storage-0"], 512)
    mount, initial_bytes = cluster.mounts[0], cluster.list_targets()[0]["available_bytes"]
    cluster.run_checked("setstripe", "-c", 1, "-o", "0,1", mount)
    descriptors = [os.open(f"{mount}/{index}", os.O_WRONLY | os.O_CREAT) for index in range(FILE_COUNT)]
    for descriptor in descriptors:
        os.write(descriptor, b"header")
    record, deadline = generate_bytes(1, 960 << 10), time.monotonic() + 40
    for index in range(RECORD_COUNT):
        if time.monotonic() < deadline:
            call_with_timeout(functools.partial(os.write, descriptors[index % FILE_COUNT], record), 20)
    for index, descriptor in enumerate(descriptors):
        call_with_timeout(functools.partial(os.close, descriptor), 10)
        os.unlink(f"{mount}/{index}")
    cluster.run_checked("trash", "empty", mount)
    is_empty = poll_condition(lambda: cluster.list_targets()[0]["available_bytes"] > 0.9 * initial_bytes, 40)
    health = cluster.list_targets()[0]["health"]
    return is_empty and health == "healthy", f"expected: a healthy, empty target; actual: {health}, is_empty={is_empty}"


run_test(check_target, timeout=240)
