"""A storage server with a tenth of its CPU time stalls calls on a saturated cluster.

Steps: six servers have links of 50 Mbit/s, which carry the 1 MiB writes of 56 threads in about 2 s. 16 threads on two mounts append
to a log, which another opens. For up to 40 s, the log's primary runs 80 ms of every 0.8 s. --control omits that fault.
Expected: each call returns within 5 s.
"""

import contextlib
import functools
import os
import time

from network_cluster import IS_CONTROL, NetworkCluster, Probe, run_in_namespaces
from stall_support import (
    limit_cpu_time,
    report_longest_call,
    saturate_links,
    wait_for_stall,
)


def run_test():
    cluster = NetworkCluster(server_count=6)
    descriptors = [os.open(f"{mount}/log", os.O_WRONLY | os.O_CREAT | os.O_APPEND) for mount in cluster.mounts * 8]
    os.write(descriptors[0], b"x")
    primary = cluster.processes[cluster.get_replica_nodes("log")[0]]
    probes = [Probe(functools.partial(os.write, descriptor, b"x" * 4000), 0.1) for descriptor in descriptors]
    probes.append(Probe(lambda: os.close(os.open(f"{cluster.mounts[1]}/log", os.O_RDONLY)), 0.2))
    probes += saturate_links(cluster, megabits=50, writer_count=56)
    time.sleep(4)
    with contextlib.nullcontext() if IS_CONTROL else limit_cpu_time(primary, 0.72, 0.08):
        wait_for_stall(probes, 40)
    return report_longest_call(probes)


run_in_namespaces(run_test)
