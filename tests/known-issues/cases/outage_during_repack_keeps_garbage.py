"""A repack skips the ranges that it cannot read during an outage, and no later scan frees their garbage.

Steps: punch three quarters of each MiB of a file, and close it. During its repack, three of seven servers are down for 8 s.
Expected: 60 s later, `migrate --repack` frees no more. --control leaves the servers up.
"""

import ctypes
import os
import time

from clients_support import poll_condition, wait_until
from mount_support import IS_CONTROL, MIB, run_test
from space_support import set_repack_age, write_records

FILE_MIB, PUNCH_LENGTH, TOLERANCE_MIB = 400, 768 << 10, 32
PUNCH_MODE = 3  # FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE


def check_repack(cluster):
    cluster.start_cluster("--servers", 7, "--mounts", 1, "--capacity", "400M", "--bandwidth-limit", 20)
    set_repack_age(cluster, 10)
    path, fallocate = f"{cluster.mounts[0]}/file", ctypes.CDLL(None).fallocate
    [descriptor] = write_records(path, [range(0, FILE_MIB * MIB, MIB)], MIB)
    for index in range(FILE_MIB):
        assert fallocate(descriptor, PUNCH_MODE, ctypes.c_int64(index * MIB), ctypes.c_int64(PUNCH_LENGTH)) == 0
    os.close(descriptor)
    wait_until(lambda: any(migration["phase"] == "filling" for migration in cluster.query_json("migration", "list")), 40)
    if not IS_CONTROL:
        cluster.run_checked("cluster", "kill", "storage-0", "storage-1", "storage-2")
        time.sleep(8)
        cluster.run_checked("cluster", "start", "storage-0", "storage-1", "storage-2")
    cluster.run_checked("wait", "--quiescent", "--timeout", 50)
    poll_condition(lambda: cluster.get_stored_mib() <= FILE_MIB // 4 * 3 // 2 + TOLERANCE_MIB, 60)
    stored_mib = cluster.get_stored_mib()
    cluster.run_checked("migrate", "--repack", path)
    cluster.run_checked("wait", "--quiescent", "--timeout", 50)
    garbage_mib = stored_mib - cluster.get_stored_mib()
    return garbage_mib <= TOLERANCE_MIB, f"expected: no garbage; actual: a manual repack frees {garbage_mib} MiB"


run_test(check_repack, timeout=330)
