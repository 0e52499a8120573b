"""Of two concurrent writes to one range, one replaces the other wholly.

Steps: both mounts write the first two stripe units of a file. Mount 0's link to the second unit's primary has 300 ms of delay, and
mount 1 writes as soon as it can read mount 0's first byte (--control: once mount 0's write has returned).
Expected: both units have the bytes of one write.
"""

import os

from network_cluster import IS_CONTROL, KIB, NetworkCluster, Probe, run_in_namespaces

UNIT = 64 * KIB


def run_test():
    cluster = NetworkCluster(server_count=4)
    os.mkdir(f"{cluster.mounts[0]}/d")
    cluster.run_checked("setstripe", "-c", 2, "-S", "64K", "stripefs:/d")
    descriptors = [os.open(f"{mount}/d/file", os.O_RDWR | os.O_CREAT) for mount in cluster.mounts]
    for descriptor in descriptors:
        os.pwrite(descriptor, b"-" * 2 * UNIT, 0)
    with cluster.delay_link("c0", 300, cluster.get_replica_nodes("d/file", 1)[:1]):
        probe = Probe(lambda: os.pwrite(descriptors[0], b"a" * 2 * UNIT, 0), call_limit=1)
        while os.pread(descriptors[1], 1, 0) != b"a":
            pass
        if IS_CONTROL:
            probe.thread.join()
        os.pwrite(descriptors[1], b"b" * 2 * UNIT, 0)
        probe.thread.join()
    values = os.pread(descriptors[1], 2 * UNIT, 0)[::UNIT].decode()
    print(f"expected: aa or bb; actual: {values}")
    return int(values not in ("aa", "bb"))


run_in_namespaces(run_test)
