"""A metadata restore lacks both servers with a coded file's last write. Its cluster repacks the stale content.

The restore is then repeated with all servers. With --control, no cluster runs in between.
Expected: the file has its last write.
"""

import glob
import signal
import subprocess

from joined_cluster import (
    IS_CONTROL,
    MIB,
    Cluster,
    finish_test,
    generate_bytes,
    wait_until,
    write_file,
)

REPLICAS, SERVERS = ["m0", "m1", "m2"], [f"s{index}" for index in range(7)]


def restore_metadata(lost_servers):
    for name in sorted(cluster.processes):
        cluster.stop_node(name)
    for name in REPLICAS:
        subprocess.run(["find", f"{cluster.directory}/{name}-disk0", "-mindepth", "1", "-delete"], check=True)
    for name in set(SERVERS) - set(lost_servers):
        cluster.start_node(name)
    flags = ["--lost", ",".join(lost_servers)] if lost_servers else []
    result = cluster.run_command("metadata", "restore", backup_directory, *flags, node="m0")
    assert result.returncode in (0, 3), f"metadata restore exited with {result.returncode}"


def start_replicas():
    for name in REPLICAS:
        cluster.start_node(name)
    cluster.check_command("wait", timeout=90)


cluster = Cluster(server_count=6, metadata_flags=("--squash-root", "false"))
path, backup_directory = f"{cluster.mount}/file", f"{cluster.directory}/backups"
cluster.check_command("setstripe", "-c", 1, path)
assert write_file(path, b"old" + generate_bytes(0, 8 * MIB)) == "ok"
names = {server["id"]: server["name"] for server in cluster.query_json("server", "list")}
peer_server = names[cluster.query_json("getstripe", path)["components"][0]["objects"][0]["replicas"][0]["server"]]
cluster.add_server("s6")
cluster.check_command("metadata", "backup", backup_directory)
# s6 has no shard, so each codeword lacks at most one fragment without these two servers.
current_servers = [peer_server, "s6"]
for server in set(SERVERS) - set(current_servers):
    cluster.stop_node(server, signal.SIGKILL)
assert write_file(path, b"new", timeout=60) == "ok"

restore_metadata(current_servers)
if not IS_CONTROL:
    start_replicas()
    assert wait_until(lambda: cluster.query_json("status")["data"]["retired_replica_count"] == 0, 60)
restore_metadata([])
start_replicas()
mount = cluster.add_client("c1")
[path] = glob.glob(f"{mount}/file") + glob.glob(f"{mount}/lost+found/0/*")
with open(path, "rb") as file:
    content = file.read(3)
finish_test(content == b"new", "the content b'new'", f"the content {content}")
