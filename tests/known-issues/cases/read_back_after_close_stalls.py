"""Mounts that read a checkpoint just after its close, during a drain, overload the primaries of all its objects.

Steps: 200 mounts write 400 MiB to one file on 24 servers, and close it. Each server gets 0.04 cores, and two are drained.
Each mount opens the file and reads eight records of its neighbour.
Expected: no call takes 5 s. --control waits for the file's seal first.
"""

import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from load_support import (
    ALL_CPUS,
    check_longest_call,
    run_load_test,
    set_affinity,
    set_cpu_quota,
    start_mounts,
)
from local_cluster import write_file
from mount_support import IS_CONTROL
from network_cluster import Probe

MOUNT_COUNT, RECORD_COUNT, RECORD_SIZE = 200, 8, 256 << 10


def list_offsets(rank):
    return [(index * MOUNT_COUNT + rank) * RECORD_SIZE for index in range(RECORD_COUNT)]


def start_reader(path, rank):
    descriptors, offsets = [], iter(list_offsets(rank))

    def run_next_call():
        if descriptors:
            assert os.pread(descriptors[0], RECORD_SIZE, next(offsets)) == bytes([rank + 1]) * RECORD_SIZE, f"rank {rank} has other bytes"
        else:
            descriptors.append(os.open(path, os.O_RDONLY))

    return Probe(run_next_call, interval=random.uniform(0, 5), call_limit=1 + RECORD_COUNT)


def check_calls(cluster, runner):
    cluster.start_cluster("--servers", 24, "--capacity", "4G")
    server_ids, barrier = cluster.get_process_ids("storage"), threading.Barrier(MOUNT_COUNT, timeout=60)
    set_affinity(cluster.get_process_ids("meta"), ALL_CPUS[:1])
    set_affinity(server_ids, ALL_CPUS[1:4])
    paths = [f"{mount}/checkpoint" for mount in start_mounts(cluster, MOUNT_COUNT, ALL_CPUS[len(ALL_CPUS) // 2 :])]
    write_file(f"{cluster.mounts[0]}/checkpoint", b"")

    def write_checkpoint(rank):
        descriptor = os.open(paths[rank], os.O_WRONLY)
        barrier.wait()
        for offset in list_offsets(rank):
            os.pwrite(descriptor, bytes([rank + 1]) * RECORD_SIZE, offset)
        os.fsync(descriptor)
        barrier.wait()
        os.close(descriptor)

    with ThreadPoolExecutor(MOUNT_COUNT) as executor:
        list(executor.map(write_checkpoint, range(MOUNT_COUNT)))
    time.sleep(20 if IS_CONTROL else 0)
    set_cpu_quota(server_ids, 0.04)
    probes = [start_reader(paths[rank - 1], rank) for rank in range(MOUNT_COUNT)]
    runner.apply(cluster.run_checked, ("server", "drain", "storage-0", "storage-1"))
    return check_longest_call(cluster, probes, 50)


run_load_test(check_calls)
