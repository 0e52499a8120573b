"""An archived file is overwritten, and unlinked during an outage of the tier. A metadata restore then finds only its old copy.

With --control, the tier has no outage.
Expected: the restore lists the file.
"""

import json
import os
import subprocess

from joined_cluster import IS_CONTROL, Cluster, finish_test, wait_until, write_file


def are_replicas_deleted():
    data = cluster.query_json("status")["data"]
    return data["object_count"] == data["retired_replica_count"] == 0


cluster = Cluster(server_count=2, metadata_flags=("--squash-root", "false"))
tier = cluster.configure_tier()
path, backup_directory = f"{cluster.mount}/file", f"{cluster.directory}/backups"
assert write_file(path, b"old") == "ok"
cluster.check_command("archive", path)
cluster.check_command("metadata", "backup", backup_directory)
assert write_file(path, b"new") == "ok"
if not IS_CONTROL:
    os.rename(tier, f"{tier}.absent")
os.unlink(path)
assert wait_until(are_replicas_deleted, 90)

for name in sorted(cluster.processes):
    cluster.stop_node(name)
if not IS_CONTROL:
    os.rename(f"{tier}.absent", tier)
for name in "m0", "m1", "m2":
    subprocess.run(["find", f"{cluster.directory}/{name}-disk0", "-mindepth", "1", "-delete"], check=True)
for name in "s0", "s1":
    cluster.start_node(name)
result = cluster.run_command("metadata", "restore", backup_directory, "--json", node="m0")
assert result.returncode in (0, 3), f"metadata restore exited with {result.returncode}"
states = [entry["state"] for entry in map(json.loads, result.stdout.splitlines()) if "state" in entry]
finish_test(len(states) == 1, "a listed file", f"the states {states}")
