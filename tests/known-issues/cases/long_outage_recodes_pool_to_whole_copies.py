"""After a long outage, intact coded files are recoded for the few servers that return first, which takes the pool's free space.

Steps: fill 76% of eight servers with 4+1 files. Kill all servers for 310 s, and start them 4 s apart.
Expected: three quarters of the free space remain. With --control the outage lasts 60 s.
"""

import shutil
import time

from local_cluster import generate_bytes, write_file
from mount_support import IS_CONTROL, MIB, run_test


def check_space(cluster):
    cluster.start_cluster("--servers", 8, "--mounts", 1, "--capacity", "160M")
    mount, content, names = cluster.mounts[0], generate_bytes(1, 24 * MIB), cluster.get_process_ids("storage")
    for index in range(26):
        write_file(f"{mount}/{index}", content)
        time.sleep(0.3)
    cluster.run_checked("wait", "--quiescent")
    initial_mib = shutil.disk_usage(mount).free // MIB
    cluster.run_checked("cluster", "kill", *names)
    time.sleep(60 if IS_CONTROL else 310)
    for name in names:
        cluster.run_checked("cluster", "start", name)
        time.sleep(4)
    cluster.run_command("wait", "--quiescent", "--timeout", 25)
    free_mib = shutil.disk_usage(mount).free // MIB
    return free_mib >= initial_mib * 3 // 4, f"the free space: expected: {initial_mib} MiB; actual: {free_mib} MiB"


run_test(check_space, timeout=415)
