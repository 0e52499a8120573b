"""The writes in flight to a small disk exceed its reserve, and then wait forever for space.

Steps: 128 writers fill two servers with disks of 320 MiB, and delete their files. Repeat that six times.
Expected: each writer gets ENOSPC, and each `unlink` and a later write return. --control has two writers.
"""

import contextlib
import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from fault_cluster import call_with_timeout
from local_cluster import generate_bytes, write_file
from mount_support import IS_CONTROL, MIB, run_test
from space_support import move_to_small_disks, write_until_full

WRITER_COUNT, RECORD = 2 if IS_CONTROL else 128, generate_bytes(1, MIB)


def fill_file(path):
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    write_until_full(descriptor, RECORD, 2000)
    with contextlib.suppress(OSError):  # It reports ENOSPC again.
        os.close(descriptor)


def run_calls(function, paths):
    """Return the distinct outcomes of `function(path)` for all `paths`, which run concurrently."""
    with ThreadPoolExecutor(len(paths)) as executor:
        return set(executor.map(lambda path: call_with_timeout(lambda: function(path), 40)[0], paths))


def check_writers(cluster):
    cluster.start_cluster("--servers", 2, "--mounts", 2)
    move_to_small_disks(cluster, cluster.get_process_ids("storage"), 320)
    paths = [f"{cluster.mounts[index % 2]}/{index}" for index in range(WRITER_COUNT)]
    for function in [fill_file, os.unlink, lambda path: write_file(path, bytes(5000))] * 6:
        if (outcomes := run_calls(function, paths)) != {"ok"}:
            break
        time.sleep(1.5)
    free_mib = min(shutil.disk_usage(f"{cluster.directory}/nodes/storage-{index}/data/0").free for index in range(2)) // MIB
    return outcomes == {"ok"}, f"expected: each call returns; actual: {sorted(outcomes)}, free_mib={free_mib}"


run_test(check_writers, timeout=360)
