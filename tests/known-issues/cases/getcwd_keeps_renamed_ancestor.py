"""Every call sees a rename that has returned on another mount.

Steps: a process on mount 0 works in old/job (--control: in old). Mount 1 renames old to new, and the process creates a file.
Expected: getcwd returns the new path.
"""

import os
from pathlib import Path

from mount_support import IS_CONTROL, run_test

SUFFIX = "" if IS_CONTROL else "/job"


def check_path(cluster):
    cluster.start_cluster("--mounts", "2")
    local, remote = cluster.mounts[:2]
    os.makedirs(f"{remote}/old/job")
    os.chdir(f"{local}/old{SUFFIX}")
    os.rename(f"{remote}/old", f"{remote}/new")
    Path("file").write_bytes(b"")
    actual = os.path.relpath(os.getcwd(), os.path.realpath(local))
    return actual == f"new{SUFFIX}", f"getcwd: expected: new{SUFFIX}; actual: {actual}"


run_test(check_path)
