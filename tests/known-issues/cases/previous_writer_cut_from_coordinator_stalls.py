"""A cut link between a writer of 0.5.0 and one storage server stalls no append to a file on other servers.

Steps: c0 runs 0.5.0. c1 has files open for reading, and is idle. The link of c0 to each server in turn is cut, while four threads of c0
append to a file without a replica on that server. With --control, c0 runs this release.
Expected: each append takes under 5 s.
"""

import functools
import os
import signal
import subprocess
import time
from pathlib import Path

from network_cluster import (
    BINARY_PATH,
    IS_CONTROL,
    NetworkCluster,
    Probe,
    run_in_namespaces,
)
from stall_support import STALL_LIMIT_SECONDS, report_longest_call

FILE_COUNT, THREAD_COUNT = 24, 4


def get_previous_binary():
    script_path = Path(__file__).resolve().parents[2] / "upgrade" / "build-previous-release"
    return os.path.abspath(os.environ.get("STRIPEFS_PREVIOUS_BINARY") or subprocess.check_output([script_path], text=True).strip())


def run_test():
    cluster = NetworkCluster(server_count=4, mount_count=2, size="2g")
    cluster.stop_node("c0", signal.SIGTERM)
    cluster.start_node("c0", BINARY_PATH if IS_CONTROL else get_previous_binary())
    cluster.wait_until_ready("c0")
    descriptors, probes = {}, []
    for name in (f"file{index}" for index in range(FILE_COUNT)):
        cluster.run_checked("setstripe", "-c", 1, "-N", 2, f"stripefs:/{name}")
        descriptors[name] = os.open(f"{cluster.mounts[0]}/{name}", os.O_WRONLY | os.O_APPEND)
        os.write(descriptors[name], b"a" * 4096)
        os.pread(os.open(f"{cluster.mounts[1]}/{name}", os.O_RDONLY), 10, 0)
    time.sleep(4)
    for server in cluster.servers:
        descriptor = next((descriptors[name] for name in descriptors if server not in cluster.get_replica_nodes(name)), None)
        if descriptor is None:  # This server has a replica of every file.
            continue
        with cluster.filter_packets("c0", [server]):
            probes += [Probe(functools.partial(os.write, descriptor, b"b" * 100), call_limit=1) for _ in range(THREAD_COUNT)]
            for probe in probes:
                probe.thread.join()
        if any(probe.get_longest_seconds() > STALL_LIMIT_SECONDS for probe in probes):
            break
        time.sleep(2)
    return report_longest_call(probes)


run_in_namespaces(run_test)
