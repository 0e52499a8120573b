"""Every scan repacks an idle file, although none after the first changes it.

Steps: write records of 1 MiB after a header of 200 KiB, with stripe units of 2 MiB. Let the daily scan run every second for 30 s.
Expected: at most two repacks. --control omits the header.
"""

import time

from local_cluster import generate_bytes
from mount_support import IS_CONTROL, MIB, run_test
from space_support import set_repack_age


def check_repacks(cluster):
    cluster.start_cluster("--servers", 12, "--targets", 2, "--mounts", 1, "--capacity", "100M")
    set_repack_age(cluster, 4)
    path, record = f"{cluster.mounts[0]}/file", generate_bytes(1, MIB)
    cluster.run_checked("setstripe", "-c", 4, "-S", "2M", path)
    with open(path, "r+b", buffering=0) as file:
        file.write(record[: 0 if IS_CONTROL else 200 << 10])
        file.writelines(record for _ in range(200))
    time.sleep(32)
    repack_count = 0
    while cluster.run_command("migration", "list", repack_count + 1).returncode == 0:
        repack_count += 1
    return repack_count <= 2, f"expected: at most 2 repacks; actual: {repack_count} repacks"


run_test(check_repacks)
