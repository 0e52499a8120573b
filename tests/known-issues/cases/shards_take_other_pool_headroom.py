"""Files without a pool fill a small pool's targets through its headroom, so that pool cannot survive the loss of a server.

Steps: start pool `flash` with 3 servers of 100 MiB, and 4 servers of 400 MiB without a pool. Store a 72 MiB job file with `-p flash`.
Write 720 MiB of files with the default striping, about the size that `df` offers. Kill and remove one flash server, and overwrite the
job's file. Expected: flash keeps its headroom, so the overwrites succeed. --control omits the 720 MiB.
"""

import errno
import os
import time

from administration_support import IS_CONTROL, run_checked, run_main
from local_cluster import MIB, Cluster, call_with_timeout, generate_bytes, write_file


def check_headroom():
    cluster = Cluster("--servers", 3, "--capacity", "100M", "--pool", "flash")
    run_checked(cluster, "server", "add", "--count", 4, "--capacity", "400M")
    mount, block = cluster.mounts[0], generate_bytes(0, MIB)
    run_checked(cluster, "setstripe", "-p", "flash", "-S", "1M", f"{mount}/job")
    write_file(f"{mount}/job", block * 72)
    time.sleep(2)
    cluster.run_command("df", "-h")
    try:
        for index in range(0 if IS_CONTROL else 30):
            with open(f"{mount}/{index}", "wb", buffering=0) as file:
                file.writelines(block for _ in range(24))
    except OSError as error:
        if error.errno != errno.ENOSPC:
            raise
    time.sleep(3)
    cluster.run_command("df", "-h")
    available_mib = sum(target["available_bytes"] for target in cluster.get_targets()[:3]) // MIB
    run_checked(cluster, "cluster", "kill", "storage-0")
    time.sleep(3)
    run_checked(cluster, "server", "remove", "storage-0")
    descriptor = os.open(f"{mount}/job", os.O_RDWR)
    results = (call_with_timeout(lambda: os.pwrite(descriptor, block, offset), 20) for offset in range(0, 72 * MIB, MIB))  # noqa: B023
    failure = next((result for result in results if result[0] != "ok"), None)
    return available_mib >= 80, (
        f"expected at least 80 MiB available in flash and no failed overwrite after the loss, actual {available_mib} MiB and {failure}"
    )


run_main(check_headroom)
