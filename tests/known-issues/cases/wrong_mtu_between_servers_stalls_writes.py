"""One failed link stalls calls for under 5 s.

Steps: on an idle cluster of seven servers, one process repeats a 4 KiB overwrite. For 12 s, the packets over 1,400 bytes that the
primary's server sends to the other storage servers are dropped. Its path to the metadata replicas is intact.
Expected: each write returns within 5 s, without an error.
--control: the large packets to the backup's server are dropped instead.
"""

import os
import time

from network_cluster import (
    IS_CONTROL,
    NetworkCluster,
    Probe,
    log_message,
    run_in_namespaces,
)


def run_test():
    cluster = NetworkCluster(server_count=7, mount_count=1)
    descriptor = os.open(f"{cluster.mounts[0]}/file", os.O_RDWR | os.O_CREAT)
    probe = Probe(lambda: os.pwrite(descriptor, bytes(4096), 0))
    time.sleep(2)
    nodes = cluster.get_replica_nodes("file")
    with cluster.filter_packets(nodes[int(IS_CONTROL)], cluster.servers, ["input" if IS_CONTROL else "output"], rule="meta length > 1400 drop"):
        for _ in range(12):
            log_message(cluster.get_replica_nodes("file"))
            time.sleep(1)
        seconds, errors = probe.get_longest_seconds(), probe.get_errors()
    print(f"expected: every write takes under 5 s; actual: {seconds} s, with the errors {errors}")
    return int(seconds > 5 or bool(errors))


run_in_namespaces(run_test)
