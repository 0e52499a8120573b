"""A restore with --lost-tier is followed by `tier configure --abandon-copies`. A repeated restore lists the released file as deleted.

With --control, the tier is not replaced, and the repeated restore gets --lost-tier.
Expected: the file is listed as damaged, and the exit status is 3.
"""

import json
import os
import subprocess
import time

from joined_cluster import IS_CONTROL, Cluster, finish_test, wait_until, write_file


def are_replicas_deleted():
    data = cluster.query_json("status")["data"]
    return data["object_count"] == data["retired_replica_count"] == 0


def restore_metadata(*flags):
    for name in sorted(cluster.processes):
        cluster.stop_node(name)
    for name in "m0", "m1", "m2":
        subprocess.run(["find", f"{cluster.directory}/{name}-disk0", "-mindepth", "1", "-delete"], check=True)
    for name in "s0", "s1":
        cluster.start_node(name)
    result = cluster.run_command("metadata", "restore", backup_directory, "--json", *flags, node="m0")
    assert result.returncode in (0, 3), f"metadata restore exited with {result.returncode}"
    return [entry["state"] for entry in map(json.loads, result.stdout.splitlines()) if "state" in entry], result.returncode


cluster = Cluster(server_count=2, timeout=115, metadata_flags=("--squash-root", "false"))
tier = cluster.configure_tier()
path, backup_directory = f"{cluster.mount}/file", f"{cluster.directory}/backups"
assert write_file(path, b"data") == "ok"
cluster.check_command("metadata", "backup", backup_directory)
for command in "archive", "release":
    cluster.check_command(command, path)
assert wait_until(are_replicas_deleted, 60)
os.rename(tier, f"{tier}.lost")
assert restore_metadata("--lost-tier") == (["damaged"], 3)
for replica in "m0", "m1", "m2":
    cluster.start_node(replica)
cluster.run_command("wait", "--timeout", 5)
if not IS_CONTROL:
    os.mkdir(f"{tier}.new")
    cluster.check_command("tier", "configure", "--abandon-copies", f"{tier}.new")
time.sleep(7)
states, status = restore_metadata(*(["--lost-tier"] if IS_CONTROL else ["--tier", f"{tier}.new"]))
finish_test((states, status) == (["damaged"], 3), "['damaged'], exit status 3", f"{states}, exit status {status}")
