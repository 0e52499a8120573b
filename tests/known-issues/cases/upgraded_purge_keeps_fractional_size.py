"""A `purge --size 0.5G` rule that 0.5.0 has stored still takes small files after the upgrade.

Steps: add the rule with 0.5.0, upgrade the servers, write 10 bytes, and run the rule.
Expected: the file remains. --control stores the rule with `--size +0.5G`.
"""

import os
import subprocess
import time
from pathlib import Path

from local_cluster import write_file
from mount_support import BINARY_PATH, IS_CONTROL, run_test


def get_previous_binary():
    script_path = Path(__file__).resolve().parents[2] / "upgrade" / "build-previous-release"
    return os.environ.get("STRIPEFS_PREVIOUS_BINARY") or subprocess.check_output([script_path], text=True).strip()


def check_purge(cluster):
    previous_command = [get_previous_binary(), "--cluster", cluster.directory]
    subprocess.run([*previous_command, "cluster", "up", cluster.directory, "--servers", "3"], check=True)
    rule = ["large", "purge", cluster.mounts[0], "--age", "2s", "--size", "+0.5G" if IS_CONTROL else "0.5G"]
    subprocess.run([*previous_command, "policy", "add", *rule], check=True)
    for name in [*cluster.get_process_ids("meta"), *cluster.get_process_ids("storage")]:
        link_path = f"{cluster.directory}/nodes/{name}/stripefs"
        os.symlink(BINARY_PATH, f"{link_path}.new")
        os.rename(f"{link_path}.new", link_path)
        cluster.run_checked("cluster", "stop", name)
        cluster.run_checked("cluster", "start", name)
        cluster.run_checked("wait")
    cluster.run_checked("upgrade", "finalize")
    write_file(path := f"{cluster.mounts[0]}/small", b"0123456789")
    time.sleep(15)
    cluster.run_command("policy", "run", "large")
    has_remained = os.path.exists(path)
    return has_remained, f"expected: the file remains; actual: {'it remains' if has_remained else 'it is purged'}"


run_test(check_purge)
