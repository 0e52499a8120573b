"""Calls on the intact bytes of an object with one lost block fail with EIO when its primary crashes.

Steps: both disks of an object are replaced, one after the other, and the first rebuild's source has a bad block (--control: has none).
The new primary is killed beside reads and writes of other blocks. Expected: no call fails.
"""

import errno
import os
import pathlib
import random
import shutil
import time

from network_cluster import IS_CONTROL, MIB, NetworkCluster, Probe, run_in_namespaces


def erase_disk(cluster, node):
    cluster.stop_node(node)
    shutil.rmtree(f"{cluster.directory}/{node}/data")
    os.mkdir(f"{cluster.directory}/{node}/data")


def run_test():
    cluster, content = NetworkCluster(server_count=4), random.Random(1).randbytes(4 * MIB)
    cluster.run_checked("setstripe", "-c", 1, "stripefs:/file")
    pathlib.Path(f"{cluster.mounts[0]}/file").write_bytes(content)
    primary, secondary = cluster.get_replica_nodes("file")[:2]
    time.sleep(2)
    for node in secondary, primary:
        erase_disk(cluster, node)
        if node == secondary and not IS_CONTROL:
            cluster.corrupt_block(primary, content[8192:8300])
        cluster.start_node(node)
        # A copy with a lost block never counts as complete, so `wait` cannot detect the end of its rebuild.
        time.sleep(10)
    try:
        descriptor = os.open(f"{cluster.mounts[1]}/file", os.O_RDWR | os.O_DIRECT)
        os.pread(descriptor, 4096, 2 * MIB)
    except OSError as error:
        print(f"not triggered: the object is unreadable before the crash, as after an unfinished rebuild: {error}")
        return 0
    probes = [Probe(lambda: os.pread(descriptor, 4096, 2 * MIB), 0.002), Probe(lambda: os.pwrite(descriptor, bytes(4096), 3 * MIB), 0.002)]
    time.sleep(2)
    cluster.stop_node(cluster.get_replica_nodes("file")[0])
    time.sleep(5)
    error_names = sorted({errno.errorcode[error.errno] for probe in probes for error in probe.get_errors()})
    print(f"expected: no error outside the lost block; actual: {error_names}")
    return int(bool(error_names))


run_in_namespaces(run_test)
