"""A drain cannot copy a file with a lost block, and its migration delays the `release` that would recover the file.

Steps: one block of an archived file is corrupted in both copies, and one of its servers is drained (--control: is not).
Expected: `release` returns within 15 s.
"""

import pathlib
import random
import signal
import time

from network_cluster import IS_CONTROL, MIB, NetworkCluster, run_in_namespaces


def run_test():
    cluster, content = NetworkCluster(server_count=4, mount_count=1), random.Random(1).randbytes(8 * MIB)
    cluster.run_checked("setstripe", "-c", 1, "stripefs:/file")
    pathlib.Path(f"{cluster.mounts[0]}/file").write_bytes(content)
    cluster.run_checked("archive", "stripefs:/file")
    time.sleep(2)
    nodes = cluster.get_replica_nodes("file")
    for node in nodes:
        cluster.corrupt_block(node, content[9000:9064])
    if not IS_CONTROL:
        cluster.run_checked("server", "drain", nodes[0])
    time.sleep(5)
    result = cluster.run_command("release", "stripefs:/file", timeout=15)
    has_timed_out = result.returncode in (-signal.SIGKILL, 128 + signal.SIGKILL)
    outcome = "waits after 15 s" if has_timed_out else f"exits with {result.returncode} {result.stderr!r}"
    print(f"expected: release exits with 0; actual: it {outcome}")
    return int(result.returncode != 0)


run_in_namespaces(run_test)
