"""SIGHUP replaces a mount's worker.

Steps: an idle `noresend` mount with one open file is detached with `umount -l` (--control: it stays), and gets SIGHUP.
Expected: a new worker within 20 s.
"""

import os
import signal
import subprocess

from clients_support import start_mount, start_squashed_cluster, wait_until
from mount_support import IS_CONTROL, find_worker_id, run_test


def check_reload(cluster):
    start_squashed_cluster(cluster)
    mount, supervisor_id = start_mount(cluster, "detached", "noresend")
    os.open(f"{mount}/file", os.O_RDWR | os.O_CREAT)
    worker_id = find_worker_id(supervisor_id)
    if not IS_CONTROL:
        subprocess.run(["umount", "-l", mount], check=True)
    os.kill(supervisor_id, signal.SIGHUP)
    try:
        wait_until(lambda: not os.path.exists(f"/proc/{worker_id}"))
    except TimeoutError:
        return False, "expected: a new worker; actual: the old one after 20 s"
    return True, "the worker was replaced"


run_test(check_reload, timeout=60)
