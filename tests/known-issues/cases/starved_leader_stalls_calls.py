"""A metadata leader with almost no CPU time keeps its role, and stalls calls.

Steps: on an idle cluster, mount 0 changes a directory's mode and extends a file that mount 1 has open. For 12 s the leader runs 10 ms of
every 0.7 s. That is repeated with the current leader, up to three times. --control pauses the leader for the whole 12 s.
Expected: each call returns within 5 s.
"""

import itertools
import os

from network_cluster import IS_CONTROL, NetworkCluster, Probe, run_in_namespaces
from stall_support import limit_cpu_time, report_longest_call, wait_for_stall

FAULT_COUNT, FAULT_SECONDS = 3, 12


def run_test():
    cluster = NetworkCluster(server_count=3)
    os.mkdir(directory := f"{cluster.mounts[0]}/d")
    descriptor, modes = os.open(f"{directory}/file", os.O_WRONLY | os.O_CREAT), itertools.cycle([0o700, 0o755])
    os.open(f"{cluster.mounts[1]}/d/file", os.O_RDONLY)
    probes = [Probe(lambda: os.chmod(directory, next(modes)), 0.2), Probe(lambda: os.write(descriptor, b"x"), 0.2)]
    for _ in range(FAULT_COUNT):
        if wait_for_stall(probes, 2):
            break
        with limit_cpu_time(cluster.processes[cluster.find_leader()], FAULT_SECONDS + 1 if IS_CONTROL else 0.7, 0.01):
            wait_for_stall(probes, FAULT_SECONDS)
    return report_longest_call(probes)


run_in_namespaces(run_test)
