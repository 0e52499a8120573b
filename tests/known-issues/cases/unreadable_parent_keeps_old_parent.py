"""Every call sees a rename that has returned on another mount.

Steps: an ordinary user's process on mount 0 works in old/job. Mount 1 renames that to new/job. That user can search and write `new`, but
not list it (--control: also list it). The process then creates ../result.
Expected: the result is in new.
"""

import os
from pathlib import Path

from mount_support import IS_CONTROL, run_test

USER_ID = 1000


def check_parent(cluster):
    cluster.start_cluster("--servers", "3", "--mounts", "2")
    local, remote = cluster.mounts[:2]
    os.chmod(cluster.directory, 0o755)
    os.chmod(local, 0o777)
    os.mkdir(f"{remote}/new")
    os.chmod(f"{remote}/new", 0o777 if IS_CONTROL else 0o733)
    os.setegid(USER_ID)
    os.seteuid(USER_ID)
    os.makedirs(f"{remote}/old/job")
    os.chdir(f"{local}/old/job")
    os.rename(f"{remote}/old/job", f"{remote}/new/job")
    Path("../result").write_bytes(b"")
    actual = [name for name in ("old", "new") if os.path.exists(f"{remote}/{name}/result")]
    os.seteuid(0)
    return actual == ["new"], f"directory of ../result: expected: ['new']; actual: {actual}"


run_test(check_parent, timeout=60)
