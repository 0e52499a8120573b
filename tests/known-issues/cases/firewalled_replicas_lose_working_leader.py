"""A working metadata leader resigns although no other replica can be elected.

Steps: all metadata machines (--control: only the leader) drop new connections and keep the established ones.
Expected: each mkdir of a connected mount returns within 5 s.
"""

import contextlib
import os
import time

from network_cluster import IS_CONTROL, NetworkCluster, Probe, run_in_namespaces
from stall_support import report_longest_call, wait_for_stall

RULE = "tcp dport 7400 tcp flags & (syn|ack) == syn drop"


def run_test():
    cluster = NetworkCluster(server_count=3, mount_count=1)
    probes = [Probe(lambda: os.mkdir(f"{cluster.mounts[0]}/{time.monotonic_ns()}"))]
    time.sleep(4)
    with contextlib.ExitStack() as stack:
        for node in [cluster.find_leader()] if IS_CONTROL else cluster.replicas:
            stack.enter_context(cluster.filter_packets(node, directions=["input"], rule=RULE))
        wait_for_stall(probes, 25)
        return report_longest_call(probes)


run_in_namespaces(run_test)
