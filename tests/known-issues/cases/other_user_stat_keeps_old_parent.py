"""Every call sees a rename that has returned on another mount.

Steps, with root squash: a user's process on mount 0 works in old/job, of mode 0700. Mount 1 renames that to new/job. Root calls stat on
/proc/PID/cwd, as lsof and fuser do (--control: it does not). The process then creates ../result. Expected: the result is in new.
"""

import os
from pathlib import Path

from clients_support import start_process
from joined_cluster import IS_CONTROL, Cluster, finish_test


def run_job(connection, local, remote):
    os.mkdir(f"{local}/new")
    os.makedirs(f"{local}/old/job", 0o700)
    os.chdir(f"{local}/old/job")
    os.rename(f"{remote}/old/job", f"{remote}/new/job")
    connection.send("moved")
    connection.recv()
    Path("../result").write_bytes(b"")
    return [name for name in ("old", "new") if os.path.exists(f"{remote}/{name}/result")]


cluster = Cluster(timeout=60)
connection, process_id = start_process(run_job, cluster.mount, cluster.add_client("c1"))
connection.recv()
if not IS_CONTROL:
    os.stat(f"/proc/{process_id}/cwd")
connection.send("continue")
actual = connection.recv()
finish_test(actual == ["new"], "../result in ['new']", actual)
