"""Without a spare failure domain, writes wait, but reads continue.

Steps: one of two storage servers is killed. On one mount, for each of six files, an append starts and waits, as promised.
Other threads repeat sendfile and pread of that file for 15 s. --control omits the sendfile.
Expected: each pread returns within 5 s.
"""

import os
import time
from functools import partial

from network_cluster import IS_CONTROL, NetworkCluster, Probe, run_in_namespaces


def run_test():
    cluster, descriptors, read_probes = NetworkCluster(server_count=2, mount_count=1), [], []
    os.mkdir(f"{cluster.mounts[0]}/d")
    for path in (f"{cluster.mounts[0]}/d/log{index}" for index in range(6)):
        os.write(appender := os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND), b"x" * 9000)
        descriptors.append((appender, os.open(path, os.O_RDONLY)))
    cluster.stop_node("s0")
    for appender, reader in descriptors:
        Probe(partial(os.write, appender, b"y"), call_limit=1)
        if not IS_CONTROL:
            Probe(partial(os.sendfile, os.memfd_create("sink"), reader, 0, 10))
        time.sleep(0.01)
        read_probes.append(Probe(partial(os.pread, reader, 10, 0)))
    time.sleep(15)
    seconds = [probe.get_longest_seconds() for probe in read_probes]
    print(f"expected: every pread returns within 5 s; actual: the longest of each file took {seconds} s")
    return int(max(seconds) > 5)


run_in_namespaces(run_test)
