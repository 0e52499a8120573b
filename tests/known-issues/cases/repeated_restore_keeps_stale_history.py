"""A file of two objects is overwritten while one server is down. A restore lacks the first object's later members.

Its repetition has them. With --control, the first restore lacks no server.
Expected: the repeated restore lists no file.
"""

import json
import signal
import subprocess
import time

from joined_cluster import IS_CONTROL, Cluster, finish_test, generate_bytes, write_file

REPLICAS, SERVERS = ["m0", "m1", "m2"], [f"s{index}" for index in range(5)]


def list_members():
    names = {server["id"]: server["name"] for server in cluster.query_json("server", "list")}
    replicas = cluster.query_json("getstripe", path)["components"][0]["objects"][0]["replicas"]
    return [names[replica["server"]] for replica in replicas if replica["role"] in ("primary", "backup")]


def restore_metadata(lost_servers):
    for name in sorted(cluster.processes):
        cluster.stop_node(name, signal.SIGKILL)
    for name in REPLICAS:
        subprocess.run(["find", f"{cluster.directory}/{name}-disk0", "-mindepth", "1", "-delete"], check=True)
    for name in set(SERVERS) - set(lost_servers):
        cluster.start_node(name)
    flags = ["--lost", ",".join(lost_servers)] if lost_servers else []
    result = cluster.run_command("metadata", "restore", backup_directory, "--json", *flags, node="m0")
    assert result.returncode in (0, 3), f"metadata restore exited with {result.returncode}"
    for name in REPLICAS:
        cluster.start_node(name)
    return [entry["state"] for entry in map(json.loads, result.stdout.splitlines()) if "state" in entry]


cluster = Cluster(server_count=len(SERVERS), metadata_flags=("--squash-root", "false"))
path, backup_directory = f"{cluster.mount}/file", f"{cluster.directory}/backups"
cluster.check_command("setstripe", "-c", 2, "--data-count", 2, "--parity-count", 1, path)
assert write_file(path, generate_bytes("old", 1 << 22)) == "ok"
cluster.check_command("metadata", "backup", backup_directory)
cluster.stop_node(list_members()[0], signal.SIGKILL)
assert write_file(path, generate_bytes("new", 1 << 22)) == "ok"
time.sleep(5)
restore_metadata([] if IS_CONTROL else list_members())
time.sleep(10)
states = restore_metadata([])
finish_test(states == [], "no listed file", f"the states {states}")
