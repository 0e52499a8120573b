"""Each fsync takes the kernel's inode lock exclusively, and the next write of its process overtakes the other fsync calls.

Steps: 128 processes of one mount overwrite four records of a file and call fsync, in a loop for 4 s. A round trip takes 0.4 s.
Expected: no call takes 5 s. --control omits the fsync.
"""

import itertools
import multiprocessing
import os
import time

from network_cluster import IS_CONTROL, NetworkCluster, run_in_namespaces

PROCESS_COUNT, RECORD_BYTES, RECORD_COUNT, DURATION_SECONDS, DELAY_MS = 128, 4096, 4, 4, 200


def measure_longest_call(path, rank):
    descriptor, data = os.open(path, os.O_WRONLY), bytes(RECORD_BYTES)
    os.pwrite(descriptor, data, 0)
    times = [time.monotonic()]
    while times[-1] < times[0] + DURATION_SECONDS:
        for index in range(RECORD_COUNT):
            os.pwrite(descriptor, data, (index * PROCESS_COUNT + rank) * RECORD_BYTES)
            times.append(time.monotonic())
        if not IS_CONTROL:
            os.fsync(descriptor)
            times.append(time.monotonic())
    os.pwrite(descriptor, data, 0)
    times.append(time.monotonic())
    return max(end - start for start, end in itertools.pairwise(times))


def run_test():
    cluster = NetworkCluster(server_count=3, mount_count=1)
    with open(path := f"{cluster.mounts[0]}/file", "wb", buffering=0) as file:
        file.write(bytes(PROCESS_COUNT * RECORD_COUNT * RECORD_BYTES))
        with cluster.delay_link("c0", DELAY_MS), multiprocessing.get_context("fork").Pool(PROCESS_COUNT) as pool:
            seconds = max(pool.starmap(measure_longest_call, [(path, rank) for rank in range(PROCESS_COUNT)], 1))
    print(f"expected: no call takes 5 s; actual: the longest took {seconds:.1f} s")
    return int(seconds >= 5)


run_in_namespaces(run_test)
