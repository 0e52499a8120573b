"""Reads of open files continue without a spare failure domain, and without a metadata majority.

Steps: one of two storage servers is killed, and an open file is read from the other. Then two of three metadata replicas are killed.
Expected: each pread returns within 5 s. --control keeps both storage servers.
"""

import os
import time

from network_cluster import IS_CONTROL, NetworkCluster, Probe, run_in_namespaces


def run_test():
    cluster = NetworkCluster(server_count=2, mount_count=1)
    descriptor = os.open(f"{cluster.mounts[0]}/file", os.O_RDWR | os.O_CREAT)
    os.write(descriptor, b"data")
    if not IS_CONTROL:
        cluster.stop_node("s0")
    time.sleep(3)
    assert os.pread(descriptor, 4, 0) == b"data"
    cluster.stop_node("m0")
    cluster.stop_node("m1")
    probe = Probe(lambda: os.pread(descriptor, 4, 0))
    time.sleep(18)
    seconds = probe.get_longest_seconds()
    print(f"expected: every pread returns within 5 s; actual: the longest took {seconds} s")
    return int(seconds > 5)


run_in_namespaces(run_test)
