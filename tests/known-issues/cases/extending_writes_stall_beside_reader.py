"""Many ranks extend a file on a mount that also has it open read-only.

Steps: 128 threads each write four records of 1 MiB past the end of a file, in ascending order. The mount's link delays packets by 10 ms,
in place of a busy cluster. --control omits the read-only descriptor. Expected: each write takes under 5 s.
"""

import functools
import itertools
import os

from network_cluster import IS_CONTROL, MIB, NetworkCluster, Probe, run_in_namespaces


def run_test():
    cluster, indexes, descriptors, data = NetworkCluster(server_count=6, mount_count=1), itertools.count(), [], bytes(MIB)
    os.mkdir(f"{cluster.mounts[0]}/d")
    os.mknod(path := f"{cluster.mounts[0]}/d/file")
    if not IS_CONTROL:
        os.open(path, os.O_RDONLY)
    for probe in [Probe(lambda: descriptors.append(os.open(path, os.O_WRONLY)), call_limit=1) for _ in range(128)]:
        probe.thread.join(30)
    with cluster.delay_link("c0", 10):
        write_record = lambda descriptor: os.pwrite(descriptor, data, next(indexes) * MIB)
        probes = [Probe(functools.partial(write_record, descriptor), 0, 4) for descriptor in descriptors]
        for probe in probes:
            probe.thread.join(100)
    seconds = max(probe.get_longest_seconds() for probe in probes)
    print(f"expected: every write takes under 5 s; actual: the longest took {seconds} s")
    return int(seconds > 5)


run_in_namespaces(run_test)
