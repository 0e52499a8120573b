"""With a leader of 0.5.0, `server safe-to-destroy` refuses the servers that a metadata restore has lacked.

Steps: a restore by 0.5.0 lacks both servers of a file. Run this release's `server safe-to-destroy` for them. A repeated restore
then shows that they have the file. --control upgrades the cluster before the command.
Expected: a refusal.
"""

import os
import shutil
import subprocess
import time
from pathlib import Path

from local_cluster import KIB, generate_bytes, write_file
from mount_support import BINARY_PATH, IS_CONTROL, run_test

REPLICAS, SERVERS = [f"meta-{index}" for index in range(3)], [f"storage-{index}" for index in range(5)]


def get_previous_binary():
    script_path = Path(__file__).resolve().parents[2] / "upgrade" / "build-previous-release"
    return os.path.abspath(os.environ.get("STRIPEFS_PREVIOUS_BINARY") or subprocess.check_output([script_path], text=True).strip())


def install_binary(cluster, binary_path):
    """Select the binary of each node's next start."""
    for node in cluster.query_json("cluster", "list"):
        link_path = f"{cluster.directory}/nodes/{node['name']}/stripefs"
        os.symlink(binary_path, f"{link_path}.new")
        os.rename(f"{link_path}.new", link_path)


def restore_metadata(cluster, binary_path, absent_servers):
    """Erase the metadata, restore it without `absent_servers`, and return the restore's exit status."""
    for prefix in ("mount", "meta", "storage"):
        cluster.run_checked("cluster", "stop", *cluster.get_process_ids(prefix))
    for name in REPLICAS:
        shutil.rmtree(directory := f"{cluster.directory}/nodes/{name}/data")
        os.mkdir(directory, 0o700)
    cluster.run_checked("cluster", "start", *(name for name in SERVERS if name not in absent_servers))
    flags = ["--lost", ",".join(absent_servers)] if absent_servers else []
    command = [binary_path, "--cluster", cluster.directory, "metadata", "restore", f"{cluster.directory}-backups", *flags]
    exit_status = subprocess.call(command)
    cluster.run_checked("cluster", "start", *REPLICAS, "mount-0")
    return exit_status


def check_refusal(cluster):
    previous_binary = get_previous_binary()
    previous_command = [previous_binary, "--cluster", cluster.directory]
    subprocess.check_call([*previous_command, "cluster", "up", cluster.directory, "--servers", str(len(SERVERS)), "--mounts", "1"])
    install_binary(cluster, previous_binary)
    path, content = f"{cluster.mounts[0]}/file", generate_bytes(1, 100 * KIB)
    write_file(path, content)
    subprocess.check_call([*previous_command, "wait", "--quiescent"])
    names = {server["id"]: server["name"] for server in cluster.query_json("server", "list")}
    replicas = cluster.query_json("getstripe", path)["components"][0]["objects"][0]["replicas"]
    absent_servers = [names[replica["server"]] for replica in replicas]
    subprocess.check_call([*previous_command, "metadata", "backup", f"{cluster.directory}-backups"])
    assert restore_metadata(cluster, previous_binary, absent_servers) == 3, "the first restore did not exit with 3"
    install_binary(cluster, BINARY_PATH)
    if IS_CONTROL:
        for name in [*REPLICAS, *cluster.get_process_ids("storage")]:
            cluster.run_checked("cluster", "stop", name)
            cluster.run_checked("cluster", "start", name)
            time.sleep(2)
    exit_status = cluster.run_command("server", "safe-to-destroy", *absent_servers).returncode
    assert restore_metadata(cluster, BINARY_PATH, []) == 0, "the repeated restore did not exit with 0"
    assert Path(path).read_bytes() == content, "the repeated restore has not recovered the file"
    return exit_status != 0, f"expected: a refusal for the servers with the file's only copies; actual: exit status {exit_status}"


run_test(check_refusal, timeout=400)
