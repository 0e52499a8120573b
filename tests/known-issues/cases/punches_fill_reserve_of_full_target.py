"""Punches need no space, but their index rows fill the reserve of a full target, whose changes then wait forever.

Steps: fill two servers with disks of 320 MiB. 32 threads punch holes of one byte.
Expected: each punch returns within 20 s. --control leaves a quarter of the pool free.
"""

import ctypes
import itertools
import os
import shutil
import time

from local_cluster import generate_bytes, write_file
from mount_support import IS_CONTROL, MIB, run_test
from network_cluster import Probe
from space_support import move_to_small_disks, write_until_full

THREAD_COUNT, MAX_PUNCH_COUNT = 32, 300_000
PUNCH_MODE = 3  # FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE


def start_punches(path):
    descriptor, offsets, fallocate = os.open(path, os.O_RDWR), itertools.count(step=2), ctypes.CDLL(None).fallocate

    def punch_hole():
        fallocate(descriptor, PUNCH_MODE, ctypes.c_long(next(offsets)), ctypes.c_long(1))

    return Probe(punch_hole, interval=0, call_limit=MAX_PUNCH_COUNT // THREAD_COUNT)


def check_punches(cluster):
    cluster.start_cluster("--servers", 2, "--mounts", 2)
    move_to_small_disks(cluster, cluster.get_process_ids("storage"), 320)
    paths, content = [f"{cluster.mounts[index % 2]}/{index}" for index in range(THREAD_COUNT)], generate_bytes(1, MIB)
    for path in paths:
        write_file(path, content)
    write_until_full(os.open(f"{cluster.mounts[0]}/filler", os.O_WRONLY | os.O_CREAT), content[: MIB // 4], 680 if IS_CONTROL else 2000)
    probes = [start_punches(path) for path in paths]
    while any(probe.thread.is_alive() for probe in probes) and max(probe.get_longest_seconds() for probe in probes) < 20:
        time.sleep(2)
    is_stalled = any(probe.thread.is_alive() for probe in probes)
    free_mib = min(shutil.disk_usage(f"{cluster.directory}/nodes/storage-{index}/data/0").free for index in range(2)) // MIB
    return not is_stalled, f"expected: each punch returns; actual: is_stalled={is_stalled}, free_mib={free_mib}"


run_test(check_punches, timeout=360)
