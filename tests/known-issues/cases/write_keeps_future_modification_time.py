"""A write sets the modification time to the current time.

Steps: a file gets a modification time one hour ahead, as from tar or rsync of a machine with a wrong clock or time zone (--control: one
hour ago). It is then overwritten in place, synced and closed.
Expected: stat on another mount reports another modification time than before the write, so that rsync and make notice the change.
"""

import os
import time

from mount_support import IS_CONTROL, run_test


def check_time(cluster):
    cluster.start_cluster("--mounts", "2")
    local_path, remote_path = (f"{mount}/file" for mount in cluster.mounts[:2])
    with open(local_path, "wb") as file:
        file.write(b"old")
    old_time = int(time.time()) + (-3600 if IS_CONTROL else 3600)
    os.utime(local_path, (old_time, old_time))
    with open(local_path, "r+b", buffering=0) as file:
        file.write(b"new")
        os.fsync(file.fileno())
    write_time = time.time()
    time.sleep(3)
    difference = os.stat(remote_path).st_mtime - write_time
    return abs(difference) < 60, f"st_mtime minus the time of the write: expected: about 0 s; actual: {difference:.0f} s"


run_test(check_time)
