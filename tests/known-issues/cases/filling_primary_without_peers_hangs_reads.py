"""One failed link stalls calls for under 5 s.

Steps: seven servers. A file with two copies is restriped with a low bandwidth limit, so that its new object is filling. For 30 s,
packets over 1,400 bytes between the new primary's server and the other storage servers are dropped. A mount reads unfilled bytes.
Expected: the read returns within 5 s, because the new backup and both old replicas are healthy.
--control: the same fault at the new backup's server. --all-packets drops packets of every size.
"""

import os
import sys
import time

from network_cluster import (
    IS_CONTROL,
    MIB,
    NetworkCluster,
    Probe,
    log_message,
    run_in_namespaces,
)

FAULT_SECONDS = 30


def run_test():
    cluster, content = NetworkCluster(server_count=7, mount_count=2), os.urandom(16 * MIB)
    path = f"{cluster.mounts[0]}/file"
    cluster.run_checked("setstripe", "-N", 2, "-c", 1, "-o", "0-1", path)
    with open(path, "wb") as file:
        file.write(content)
    cluster.run_checked("migrate", "-c", 1, "-S", "1M", "-o", "2-3", "-W", "1K", "--detach", path)
    time.sleep(3)
    nodes = cluster.get_replica_nodes("file")
    assert sorted(nodes) == ["s2", "s3"], f"the restripe has not swapped: {nodes}"
    descriptor = os.open(f"{cluster.mounts[1]}/file", os.O_RDONLY)

    def read_unfilled_bytes():
        assert os.pread(descriptor, 100, 15 * MIB) == content[15 * MIB :][:100]

    rule = "drop" if "--all-packets" in sys.argv else "meta length > 1400 drop"
    with cluster.filter_packets(nodes[int(IS_CONTROL)], peers=cluster.servers, rule=rule):
        probe = Probe(read_unfilled_bytes, call_limit=1)
        probe.thread.join(FAULT_SECONDS)
        seconds, errors = probe.get_longest_seconds(), probe.get_errors()
        log_message(nodes, cluster.get_replica_nodes("file"), cluster.get_status()["health"])
    print(f"expected: the read takes under 5 s; actual: {seconds} s in a fault of {FAULT_SECONDS} s, with the errors {errors}")
    return int(seconds > 5 or bool(errors))


run_in_namespaces(run_test)
