"""An unlinked file is freed after its last close; docs/monitoring.md retains only what the dead client had open.

1. A program on mount 1 holds an unlinked 24 MiB file open, in a tree with a quota.
2. Mount 0, which never opened that file, is killed, and the metadata leader is restarted. `--control`: no restart.
3. The program closes its file. 45 s later, mount 0's session has ended.

Expected: the tree uses 0 B.
"""

import os
import signal
import time

import fault_cluster as support


def run_scenario():
    cluster = support.Cluster("--servers", 3, "--mounts", 2)
    os.mkdir(directory := f"{cluster.mounts[1]}/job")
    cluster.run_command("quota", "set", "--bytes", "32M", directory).check_returncode()
    support.write_file(f"{directory}/scratch", support.generate_bytes(1, 24 * support.MIB))
    descriptor = os.open(f"{directory}/scratch", os.O_RDONLY)
    os.unlink(f"{directory}/scratch")
    time.sleep(2)
    leader = cluster.find_leader()
    os.killpg(cluster.get_process_ids()["mount-0"], signal.SIGKILL)
    if not support.IS_CONTROL:
        cluster.control_nodes("stop", leader)
        cluster.control_nodes("start", leader)
    time.sleep(1)
    os.close(descriptor)
    time.sleep(45)
    cluster.run_command("client", "list")
    cluster.run_command("fsck")
    row = next(line for line in cluster.run_command("quota", "show").stdout.splitlines() if "/job" in line)
    usage = " ".join(row.split()[2:4])
    return usage == "0 B", f"expected the empty tree to use 0 B, actual: {usage}"


support.run_reproducer(run_scenario)
