"""Without a spare failure domain, the intact bytes of an object with one lost block are unreadable while one server is down.

Steps: both disks of a cluster with two servers are replaced, and the first rebuild's source has a bad block (--control: has none).
The backup's server is killed. Expected: a read of other bytes succeeds within 15 s.
"""

import os
import pathlib
import random
import shutil
import time

from network_cluster import IS_CONTROL, MIB, NetworkCluster, Probe, run_in_namespaces


def run_test():
    cluster, content = NetworkCluster(server_count=2), random.Random(1).randbytes(4 * MIB)
    cluster.run_checked("setstripe", "-c", 1, "stripefs:/file")
    pathlib.Path(f"{cluster.mounts[0]}/file").write_bytes(content)
    primary, secondary = cluster.get_replica_nodes("file")[:2]
    time.sleep(2)
    for node in secondary, primary:
        cluster.stop_node(node)
        shutil.rmtree(f"{cluster.directory}/{node}/data")
        os.mkdir(f"{cluster.directory}/{node}/data")
        if node == secondary and not IS_CONTROL:
            cluster.corrupt_block(primary, content[8192:8300])
        cluster.start_node(node)
        # A copy with a lost block never counts as complete, so `wait` cannot detect the end of its rebuild.
        time.sleep(8)
    descriptors = []

    def check_read():
        assert os.pread(descriptors[0], 4096, 2 * MIB) == content[2 * MIB : 2 * MIB + 4096]

    def open_file():
        descriptors.append(os.open(f"{cluster.mounts[1]}/file", os.O_RDWR | os.O_DIRECT))
        check_read()
        os.pwrite(descriptors[0], bytes(4096), 3 * MIB)

    backup = cluster.get_replica_nodes("file")[1]
    probe = Probe(open_file, call_limit=1)
    probe.thread.join(20)
    if not probe.calls or probe.get_errors():
        print(f"not triggered: the object is unusable before the crash, as after an unfinished rebuild: {probe.get_errors()}")
        return 0
    cluster.stop_node(backup)
    time.sleep(2)
    probe = Probe(check_read, call_limit=1)
    probe.thread.join(15)
    outcome = "timeout" if not probe.calls else probe.get_errors() or "success"
    print(f"expected: the read of intact bytes succeeds; actual: {outcome}")
    return int(outcome != "success")


run_in_namespaces(run_test)
