"""The unmount helper calls `stat` on the mount point, so `umount -c` waits for an unreachable cluster.

Steps: mount with the package's helpers, and kill all servers. Run `umount -c`, as systemd does.
Expected: it returns within 15 s. --control adds `-i`, which omits the helper.
"""

import os
import time

from fault_cluster import call_with_timeout, run_program
from mount_support import BINARY_PATH, IS_CONTROL, run_test


def check_unmount(cluster):
    cluster.start_cluster("--servers", 3)
    helper_directory, mount_point, system_directory = f"{cluster.directory}/sbin", f"{cluster.directory}/scratch", os.path.realpath("/sbin")
    for directory in (helper_directory, mount_point):
        os.mkdir(directory)
    for name in ("mount.stripefs", "umount.fuse.stripefs"):
        os.symlink(BINARY_PATH, f"{helper_directory}/{name}")
    run_program("mount", "-t", "tmpfs", "tmpfs", "/run")
    run_program("mount", "-t", "overlay", "-o", f"lowerdir={helper_directory}:{system_directory}", "overlay", system_directory)
    run_program("mount", "-t", "stripefs", "-o", f"_netdev,log={cluster.directory}/mount.log", cluster.directory, mount_point)
    os.listdir(mount_point)
    cluster.run_checked("cluster", "kill", *cluster.get_process_ids(("meta", "storage")))
    time.sleep(4)
    outcome, error, _ = call_with_timeout(lambda: run_program("umount", "-c", *(["-i"] if IS_CONTROL else []), mount_point), 15)
    return outcome == "ok", f"umount -c: expected: ok; actual: {error or outcome}"


run_test(check_unmount)
