"""An append is visible wholly or not at all.

Steps: mount 0 appends 768 KiB to a file with stripe units of 64 KiB, through a link with 100 ms of delay. Its link is cut as soon as
mount 1 can read the first byte (--control: once the append has returned).
Expected: mount 1 finds the size from before or from after the append.
"""

import os
import time

from network_cluster import IS_CONTROL, KIB, NetworkCluster, Probe, run_in_namespaces

RECORD_LENGTH = 768 * KIB


def run_test():
    cluster = NetworkCluster(server_count=4)
    os.mkdir(f"{cluster.mounts[0]}/d")
    cluster.run_checked("setstripe", "-c", 2, "-S", "64K", "stripefs:/d")
    os.write(appender := os.open(f"{cluster.mounts[0]}/d/log", os.O_WRONLY | os.O_CREAT | os.O_APPEND), b"x")
    reader = os.open(f"{cluster.mounts[1]}/d/log", os.O_RDONLY)
    with cluster.delay_link("c0", 100):
        probe = Probe(lambda: os.write(appender, b"y" * RECORD_LENGTH), call_limit=1)
        while not os.pread(reader, 1, 1):
            time.sleep(0.01)
        if IS_CONTROL:
            probe.thread.join()
        with cluster.filter_packets("c0"):
            time.sleep(5)
            size = os.fstat(reader).st_size
    print(f"expected: a size of 1 or {1 + RECORD_LENGTH}; actual: {size}")
    return int(size not in (1, 1 + RECORD_LENGTH))


run_in_namespaces(run_test)
