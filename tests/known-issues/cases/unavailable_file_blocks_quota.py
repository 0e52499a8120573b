"""One unavailable file makes writes to a healthy file under the same quota wait indefinitely.

Steps: under a 64 MiB tree quota, keep a 16 MiB file in pool `disk` open, and write an 8 MiB file in pool `flash` five times. Kill
both flash servers. Append 32 MiB to the first file, which raises the usage to 56 MiB.
Expected: no write takes over 15 s. --control sets no byte limit.
"""

import os
import time

from administration_support import IS_CONTROL, run_checked, run_main
from local_cluster import MIB, Cluster, call_with_timeout, generate_bytes


def check_writes():
    cluster = Cluster("--servers", 4, "--pool", "disk")
    run_checked(cluster, "server", "add", "--count", 2, "--pool", "flash")
    directory, block, descriptors = f"{cluster.mounts[0]}/project", generate_bytes(0, MIB), {}
    os.mkdir(directory)
    run_checked(cluster, "quota", "set", *(["--files", 100] if IS_CONTROL else ["--bytes", "64M"]), directory)
    time.sleep(2)
    for pool, size_mib, pass_count in (("disk", 16, 1), ("flash", 8, 5)):
        run_checked(cluster, "setstripe", "-p", pool, f"{directory}/{pool}")
        descriptors[pool] = os.open(f"{directory}/{pool}", os.O_RDWR)
        for _ in range(pass_count):
            os.pwrite(descriptors[pool], block * size_mib, 0)
    run_checked(cluster, "cluster", "kill", "storage-4", "storage-5")
    time.sleep(3)
    for index in range(32):
        state, value, _ = call_with_timeout(lambda: os.pwrite(descriptors["disk"], block, (16 + index) * MIB), 15)  # noqa: B023
        if state != "ok":
            break
    run_checked(cluster, "cluster", "start", "storage-4", "storage-5")
    return state == "ok", f"expected 32 writes to the healthy file, actual {state} {value!r} at write {index + 1}"


run_main(check_writes)
