"""Without a spare failure domain, writes wait, but reads continue.

Steps: one of two storage servers is paused, just before 24 mounts each start 16 writes of 1 MiB to a file whose primary is the other.
Expected: another mount reads each file within 5 s. --control starts one write on each mount.
"""

import os
import signal
import time
from functools import partial

from network_cluster import IS_CONTROL, MIB, NetworkCluster, Probe, run_in_namespaces

WRITER_COUNT = 24


def run_test():
    cluster, content = NetworkCluster(server_count=2, mount_count=WRITER_COUNT + 1), os.urandom(MIB)
    writers, readers = [], []
    for index in range(WRITER_COUNT):
        cluster.run_checked("setstripe", "-c", 1, "-i", 0, f"stripefs:/{index}")
        writers.append(os.open(f"{cluster.mounts[index]}/{index}", os.O_WRONLY))
        os.pwrite(writers[-1], b"x", 16 * MIB)
        readers.append(os.open(f"{cluster.mounts[-1]}/{index}", os.O_RDONLY))
    cluster.processes["s1"].send_signal(signal.SIGSTOP)
    for block_index in range(1 if IS_CONTROL else 16):
        for writer in writers:
            Probe(partial(os.pwrite, writer, content, block_index * MIB), call_limit=1)
    time.sleep(6)
    probes = [Probe(partial(os.pread, reader, 1, 16 * MIB), call_limit=1) for reader in readers]
    time.sleep(7)
    waiting_count = sum(probe.get_longest_seconds() > 5 for probe in probes)
    print(f"expected: every pread returns within 5 s; actual: {waiting_count} of {WRITER_COUNT} wait")
    return int(waiting_count > 0)


run_in_namespaces(run_test)
