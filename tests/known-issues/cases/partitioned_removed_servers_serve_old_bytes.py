"""A read sees every write that has returned.

Steps: both servers of an archived file, and a mount that has it open, are cut off from all other nodes. The servers are removed
with --force, the mount is evicted while it runs, the file is released, and another mount overwrites it.
Expected: the cut-off mount does not read the old bytes. --control kills the two servers before their removal.
"""

import contextlib
import json
import os
import time

from network_cluster import IS_CONTROL, NetworkCluster, Probe, run_in_namespaces


def run_test():
    cluster, isolated_nodes = NetworkCluster(server_count=5, mount_count=2), ["s0", "s1", "c1"]
    cluster.run_checked("setstripe", "-c", 1, "-o", "0,1", "stripefs:/file")
    with open(f"{cluster.mounts[0]}/file", "wb") as file:
        file.write(b"old")
    cluster.run_checked("archive", "stripefs:/file")
    reader = os.open(f"{cluster.mounts[1]}/file", os.O_RDONLY)
    assert os.pread(reader, 3, 0) == b"old"
    with contextlib.ExitStack() as partition:
        for node in isolated_nodes:
            partition.enter_context(cluster.filter_packets(node, [peer for peer in cluster.processes if peer not in isolated_nodes]))
        for node in ["s0", "s1"] if IS_CONTROL else []:
            cluster.stop_node(node)
        cluster.run_checked("server", "remove", "--force", "s0", "s1")
        while cluster.run_command("release", "stripefs:/file").returncode:
            sessions = json.loads(cluster.run_checked("client", "list", "--json"))
            for session in sessions:
                if session["state"] in ("silent", "retained"):
                    cluster.run_checked("client", "evict", session["session"])
        with open(f"{cluster.mounts[0]}/file", "r+b") as file:
            file.write(b"new")
        results = []
        Probe(lambda: results.append(os.pread(reader, 3, 0)), call_limit=1)
        time.sleep(5)
        print(f"expected: the new bytes or no answer; actual: {results}")
        return int(b"old" in results)


run_in_namespaces(run_test)
