"""A slow link of one storage server stalls no append to a file on other servers.

Steps: c1 has files open for reading, and is idle. Each server's link in turn delays packets by 150 ms each way, while 12 threads
of c0 append to a file without a replica on that server. With --control, c1 opens no file.
Expected: each append takes under 5 s.
"""

import functools
import os
import time

from network_cluster import IS_CONTROL, NetworkCluster, Probe, run_in_namespaces
from stall_support import STALL_LIMIT_SECONDS, report_longest_call

FILE_COUNT, THREAD_COUNT, DELAY_MS = 24, 12, 150


def run_test():
    cluster = NetworkCluster(server_count=4, mount_count=2, size="2g")
    descriptors, probes = {}, []
    for name in (f"file{index}" for index in range(FILE_COUNT)):
        cluster.run_checked("setstripe", "-c", 1, "-N", 2, f"stripefs:/{name}")
        descriptors[name] = os.open(f"{cluster.mounts[0]}/{name}", os.O_WRONLY | os.O_APPEND)
        os.write(descriptors[name], b"a" * 4096)
        if not IS_CONTROL:
            os.pread(os.open(f"{cluster.mounts[1]}/{name}", os.O_RDONLY), 10, 0)
    time.sleep(4)
    for server in cluster.servers:
        descriptor = next((descriptors[name] for name in descriptors if server not in cluster.get_replica_nodes(name)), None)
        if descriptor is None:  # This server has a replica of every file.
            continue
        with cluster.delay_link(server, DELAY_MS):
            time.sleep(3)
            probes += [Probe(functools.partial(os.write, descriptor, b"b" * 100), call_limit=1) for _ in range(THREAD_COUNT)]
            for probe in probes:
                probe.thread.join()
        if any(probe.get_longest_seconds() > STALL_LIMIT_SECONDS for probe in probes):
            break
        time.sleep(2)
    return report_longest_call(probes)


run_in_namespaces(run_test)
