"""A file is overwritten and unlinked while one of its servers is down. A metadata restore has that server, but not its peer.

With --control, the restore has all servers.
Expected: the restore lists the file.
"""

import json
import os
import signal
import subprocess

from joined_cluster import IS_CONTROL, Cluster, finish_test, wait_until, write_file

REPLICAS, SERVERS = ["m0", "m1", "m2"], ["s0", "s1", "s2"]


def is_only_stale_replica_left():
    data = cluster.query_json("status")["data"]
    return (data["object_count"], data["retired_replica_count"]) == (0, 1)


cluster = Cluster(server_count=len(SERVERS), metadata_flags=("--squash-root", "false"))
path, backup_directory = f"{cluster.mount}/file", f"{cluster.directory}/backups"
cluster.check_command("setstripe", "-c", 1, path)
assert write_file(path, b"old") == "ok"
cluster.check_command("metadata", "backup", backup_directory)
names = {server["id"]: server["name"] for server in cluster.query_json("server", "list")}
replicas = cluster.query_json("getstripe", path)["components"][0]["objects"][0]["replicas"]
stale_server, peer_server = (names[replica["server"]] for replica in replicas)
cluster.stop_node(stale_server, signal.SIGKILL)
assert write_file(path, b"new") == "ok"
os.unlink(path)
cluster.run_command("trash", "empty", "stripefs:/")  # The previous release has no trash.
assert wait_until(is_only_stale_replica_left, 90)

for name in sorted(cluster.processes):
    cluster.stop_node(name)
for name in REPLICAS:
    subprocess.run(["find", f"{cluster.directory}/{name}-disk0", "-mindepth", "1", "-delete"], check=True)
for name in SERVERS:
    if IS_CONTROL or name != peer_server:
        cluster.start_node(name)
flags = [] if IS_CONTROL else ["--lost", peer_server]
result = cluster.run_command("metadata", "restore", backup_directory, "--json", *flags, node="m0")
assert result.returncode in (0, 3), f"metadata restore exited with {result.returncode}"
states = [entry["state"] for entry in map(json.loads, result.stdout.splitlines()) if "state" in entry]
finish_test(len(states) == 1, "a listed file", f"the states {states}")
