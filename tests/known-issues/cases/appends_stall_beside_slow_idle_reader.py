"""One slow link stalls calls for under 5 s, above all the calls of a client that does not use that link.

Steps: on an idle cluster, 16 threads on mount 0 each append one line a second to a log. Mount 1 only holds a read-only descriptor of it.
For 25 s, mount 1's link delays packets by 200 ms each way. --control cuts that link instead.
Expected: each append on mount 0 returns within 5 s.
"""

import functools
import os
import time

from network_cluster import IS_CONTROL, NetworkCluster, Probe, run_in_namespaces

RANK_COUNT, DELAY_MS, FAULT_SECONDS = 16, 200, 25


def run_test():
    cluster = NetworkCluster(server_count=4)
    os.mkdir(f"{cluster.mounts[0]}/d")
    descriptors = [os.open(f"{cluster.mounts[0]}/d/log", os.O_WRONLY | os.O_CREAT | os.O_APPEND) for _ in range(RANK_COUNT)]
    os.open(f"{cluster.mounts[1]}/d/log", os.O_RDONLY)
    probes = [Probe(functools.partial(os.write, descriptor, b"line\n"), 1) for descriptor in descriptors]
    time.sleep(2)
    with cluster.filter_packets("c1") if IS_CONTROL else cluster.delay_link("c1", DELAY_MS):
        time.sleep(FAULT_SECONDS)
        seconds = max(probe.get_longest_seconds() for probe in probes)
    print(f"expected: every append on the healthy mount takes under 5 s; actual: the longest took {seconds} s")
    return int(seconds > 5)


run_in_namespaces(run_test)
