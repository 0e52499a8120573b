"""The file position after an append is too small if another mount extends the file.

Steps: two threads on two mounts (--control: on one) each append 200 unique records, and record the position after each.
Expected: each position is the end of its record.
"""

import functools
import itertools
import os

from network_cluster import IS_CONTROL, NetworkCluster, Probe, run_in_namespaces


def run_test():
    cluster, positions, numbers = NetworkCluster(server_count=3), {}, itertools.count()
    os.mkdir(f"{cluster.mounts[0]}/d")
    paths = [f"{cluster.mounts[0 if IS_CONTROL else index]}/d/log" for index in (0, 1)]

    def append_record(descriptor):
        os.write(descriptor, record := b"%08d" % next(numbers))
        positions[record] = os.lseek(descriptor, 0, os.SEEK_CUR)

    descriptors = [os.open(path, os.O_RDWR | os.O_CREAT | os.O_APPEND) for path in paths]
    for probe in [Probe(functools.partial(append_record, descriptor), 0, 200) for descriptor in descriptors]:
        probe.thread.join(60)
    content = os.pread(descriptors[0], 4096, 0)
    wrong_count = sum(content[position - 8 : position] != record for record, position in positions.items())
    print(f"expected: 0 wrong positions of {len(positions)}; actual: {wrong_count}")
    return int(wrong_count > 0)


run_in_namespaces(run_test)
