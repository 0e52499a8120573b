"""`tier configure` accepts a mirror that lacks a released file while the old tier is an empty mount point.

Steps: mirror the tier, release a file, and cover the tier with an empty file system during `tier configure`.
Expected: a refusal, and a readable file afterwards. --control does not cover the tier.
"""

import errno
import subprocess
import time
from pathlib import Path

from local_cluster import generate_bytes, write_file
from mount_support import IS_CONTROL, MIB, run_test

CONTENT = generate_bytes(1, MIB)


def write_released_file(cluster, path):
    write_file(path, CONTENT)
    cluster.run_checked("archive", path)
    cluster.run_checked("release", path)


def check_tier_move(cluster):
    cluster.start_cluster("--servers", 3)
    old_tier, new_tier = f"{cluster.directory}/nodes/archive", f"{cluster.directory}-new-tier"
    write_released_file(cluster, f"{cluster.mounts[0]}/earlier")
    subprocess.run(["cp", "-a", old_tier, new_tier], check=True)
    write_released_file(cluster, path := f"{cluster.mounts[0]}/file")
    if not IS_CONTROL:
        subprocess.run(["mount", "-t", "tmpfs", "empty", old_tier], check=True)
    status = cluster.run_command("tier", "configure", new_tier).returncode
    if not IS_CONTROL:
        subprocess.run(["umount", "-l", old_tier], check=True)
    time.sleep(5)  # The servers learn the tier from their heartbeats.
    try:
        actual = "the content" if Path(path).read_bytes() == CONTENT else "other bytes"
    except OSError as error:
        actual = errno.errorcode[error.errno]
    return status != 0 and actual == "the content", f"expected: a refusal, and the content; actual: exit status {status}, and {actual}"


run_test(check_tier_move)
