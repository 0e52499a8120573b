"""A restore without the tier reuses the generations of an earlier restore, so later truncates never reach the manifest.

Steps: release a file and back up. Restore with --lost-tier (--control: without it), and truncate the file three times once the tier
is back. Restore with --lost-tier, and truncate it to 1,000 bytes. Expected: a last restore with the tier gives that size.
"""

import os
import subprocess
import time
from pathlib import Path

from joined_cluster import IS_CONTROL, Cluster, finish_test, wait_until, write_file

REPLICAS = ["m0", "m1", "m2"]


def are_replicas_deleted():
    data = cluster.query_json("status")["data"]
    return data["object_count"] == data["retired_replica_count"] == 0


def find_file():
    return next(entry for entry in Path(cluster.mount).rglob("*") if entry.is_file())


def stop_nodes():
    time.sleep(3)
    for name in sorted(cluster.processes):
        cluster.stop_node(name)


def restore_metadata(*flags):
    for name in REPLICAS:
        subprocess.run(["find", f"{cluster.directory}/{name}-disk0", "-mindepth", "1", "-delete"], check=True)
    for name in "s0", "s1":
        cluster.start_node(name)
    status = cluster.run_command("metadata", "restore", backup_directory, *flags, node="m0").returncode
    for name in [*REPLICAS, "c0"]:
        cluster.start_node(name)
    assert wait_until(lambda: os.path.ismount(cluster.mount), 30)
    return status


cluster = Cluster(server_count=2, metadata_flags=("--squash-root", "false"))
tier = Path(cluster.configure_tier())
path, backup_directory = Path(cluster.mount, "file"), f"{cluster.directory}/backups"
assert write_file(path, b"a" * 3000) == "ok"
for command in "archive", "release":
    cluster.check_command(command, path)
assert wait_until(are_replicas_deleted, 90)
cluster.check_command("metadata", "backup", backup_directory)
stop_nodes()
restore_metadata(*[] if IS_CONTROL else ["--lost-tier"])
for size in 2900, 2800, 2700:
    os.truncate(find_file(), size)
assert wait_until(lambda: '"size":2700' in cluster.run_command("tier", "list", "--json", tier, is_quiet=True).stdout, 60)
stop_nodes()
restore_metadata("--lost-tier")
os.truncate(find_file(), 1000)
stop_nodes()
status = restore_metadata()
size = find_file().stat().st_size
finish_test(size == 1000, "size 1000", f"size {size}, exit status {status}")
