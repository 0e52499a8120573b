"""Changes through a link that delays messages by over 2.3 s never finish.

Steps: the mount's link delays packets by 2.5 s each way (--control: 50 ms), and a process overwrites one byte.
$DELAY_MS selects another delay; 600 also blocks the write.
Expected: the write returns within 60 s, which is twelve round trips.
"""

import os

from network_cluster import IS_CONTROL, NetworkCluster, Probe, run_in_namespaces

DELAY_MS = 50 if IS_CONTROL else int(os.environ.get("DELAY_MS", "2500"))


def run_test():
    cluster = NetworkCluster(server_count=3, mount_count=1)
    os.mkdir(f"{cluster.mounts[0]}/d")
    os.write(descriptor := os.open(f"{cluster.mounts[0]}/d/file", os.O_WRONLY | os.O_CREAT), b"x" * 100)
    with cluster.delay_link("c0", DELAY_MS):
        probe = Probe(lambda: os.pwrite(descriptor, b"y", 0), call_limit=1)
        probe.thread.join(60)
        has_returned, seconds = bool(probe.calls), probe.get_longest_seconds()
    print(f"expected: the write returns at {DELAY_MS} ms of delay; actual: it {'returned' if has_returned else 'waits'} after {seconds} s")
    return int(not has_returned)


run_in_namespaces(run_test)
