"""`metadata restore --lost-tier` does not list a file that was empty at the backup, and was then written and released.

With --control, the backup follows the write.
Expected: the file is listed as damaged.
"""

import json
import pathlib
import subprocess

from joined_cluster import IS_CONTROL, Cluster, finish_test, wait_until, write_file


def are_replicas_deleted():
    data = cluster.query_json("status")["data"]
    return data["object_count"] == data["retired_replica_count"] == 0


cluster = Cluster(server_count=2, metadata_flags=("--squash-root", "false"))
cluster.configure_tier()
path, backup_directory = pathlib.Path(cluster.mount, "file"), f"{cluster.directory}/backups"
path.touch()
cluster.check_command("metadata", "backup", backup_directory)
assert write_file(path, b"data") == "ok"
if IS_CONTROL:
    cluster.check_command("metadata", "backup", backup_directory)
for command in "archive", "release":
    cluster.check_command(command, path)
assert wait_until(are_replicas_deleted, 90)

for name in sorted(cluster.processes):
    cluster.stop_node(name)
for name in "m0", "m1", "m2":
    subprocess.run(["find", f"{cluster.directory}/{name}-disk0", "-mindepth", "1", "-delete"], check=True)
for name in "s0", "s1":
    cluster.start_node(name)
result = cluster.run_command("metadata", "restore", backup_directory, "--lost-tier", "--json", node="m0")
assert result.returncode == 3, f"metadata restore exited with {result.returncode}"
states = [entry["state"] for entry in map(json.loads, result.stdout.splitlines()) if "state" in entry]
finish_test(states == ["damaged"], "the states ['damaged']", f"the states {states}")
