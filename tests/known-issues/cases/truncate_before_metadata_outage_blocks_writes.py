"""Without a metadata majority, I/O to open files' existing objects continues.

Steps: both mounts have written a file. Mount 0 truncates it (--control: it does not), and two of three metadata replicas are killed
before mount 1, whose link has 300 ms of delay, has got the new layout.
Expected: a write on mount 1 returns.
"""

import os
import time

from network_cluster import IS_CONTROL, NetworkCluster, Probe, run_in_namespaces


def run_test():
    cluster = NetworkCluster(server_count=3)
    os.mkdir(f"{cluster.mounts[0]}/d")
    descriptors = [os.open(f"{mount}/d/file", os.O_RDWR | os.O_CREAT) for mount in cluster.mounts]
    for descriptor in descriptors:
        os.pwrite(descriptor, b"old data", 0)
    with cluster.delay_link("c1", 300):
        Probe(lambda: os.ftruncate(descriptors[0], 3), call_limit=0 if IS_CONTROL else 1)
        time.sleep(0.3)
        for replica in cluster.replicas[:2]:
            cluster.stop_node(replica)
    probe = Probe(lambda: os.pwrite(descriptors[1], b"new", 0), call_limit=1)
    probe.thread.join(12)
    print(f"expected: the write returns within 12 s; actual: it {'returned' if probe.calls else 'waits'}")
    return int(not probe.calls)


run_in_namespaces(run_test)
