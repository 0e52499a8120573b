"""One slow link stalls calls for under 5 s, and migrations are slowed rather than blocking clients.

Steps: on an idle cluster, mount 1 reads and writes a file's first byte for 20 s, through a link with a delay each way. Meanwhile
  case "migrate" (200 ms): the operator migrates the file, again and again;
  case "truncate" (50 ms): mount 0 extends it with ftruncate 20 times a second.
--control keeps the delays, and omits the migrations and truncates.
Expected: each call on mount 1 returns within 5 s.
"""

import itertools
import os
import time

from network_cluster import IS_CONTROL, NetworkCluster, Probe, run_in_namespaces

DELAYS_MS, CHANGE_INTERVAL, FAULT_SECONDS = {"migrate": 200, "truncate": 50}, 0.05, 20


def measure_longest_call(cluster, case):
    fast_descriptor, slow_descriptor = (os.open(f"{mount}/d/{case}", os.O_RDWR | os.O_CREAT) for mount in cluster.mounts)
    os.write(slow_descriptor, b"x" * 100)
    sizes = itertools.count(1000)
    changes = {
        "migrate": lambda: cluster.run_command("migrate", "stripefs:/d/migrate"),
        "truncate": lambda: os.ftruncate(fast_descriptor, next(sizes)),
    }
    with cluster.delay_link("c1", DELAYS_MS[case]):
        change_probe = Probe(changes[case], CHANGE_INTERVAL, call_limit=0 if IS_CONTROL else 1000)
        probes = [Probe(lambda: os.pread(slow_descriptor, 1, 0)), Probe(lambda: os.pwrite(slow_descriptor, b"y", 0))]
        time.sleep(FAULT_SECONDS)
        for probe in probes + [change_probe]:
            probe.is_stopped = True
        return max(probe.get_longest_seconds() for probe in probes)


def run_test():
    cluster = NetworkCluster(server_count=4)
    os.mkdir(f"{cluster.mounts[0]}/d")
    seconds = {case: measure_longest_call(cluster, case) for case in DELAYS_MS}
    print(f"expected: every call takes under 5 s; actual: the longest in {FAULT_SECONDS} s took {seconds}")
    return int(max(seconds.values()) > 5)


run_in_namespaces(run_test)
