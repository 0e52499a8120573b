"""In a pool with two server sizes, 8 MiB overwrites of coded files take over 5 s once the small targets are full. No fault.

Steps: start 6 servers of 100 MiB, and add 2 of 300 MiB. Write 16 files of 40 MiB, about 90% of what `df` offers. Four threads then
overwrite one file each in 8 MiB calls for 40 s. Expected: every call succeeds within 5 s. --control uses 8 servers of 150 MiB.
"""

import errno
import os
import threading
import time

from administration_support import IS_CONTROL, run_checked, run_main
from local_cluster import MIB, Cluster, call_with_timeout, generate_bytes, write_file


def overwrite_file(path, block, results):
    descriptor, deadline, index = os.open(path, os.O_RDWR), time.monotonic() + 40, 0
    while time.monotonic() < deadline and index < 100:
        results.append(call_with_timeout(lambda: os.pwrite(descriptor, block, index % 5 * len(block)), 30))  # noqa: B023
        index += 1
        time.sleep(0.3)


def check_latency():
    cluster = Cluster("--servers", 6, "--capacity", "150M" if IS_CONTROL else "100M")
    run_checked(cluster, "server", "add", "--count", 2, "--capacity", "150M" if IS_CONTROL else "300M")
    run_checked(cluster, "wait")
    cluster.run_command("df", "-h")
    paths, block, results = [f"{cluster.mounts[0]}/{index}" for index in range(16)], generate_bytes(0, 8 * MIB), []
    for path in paths:
        try:
            write_file(path, block * 5)
        except OSError as error:
            if error.errno != errno.ENOSPC or path in paths[:4]:
                raise
    time.sleep(5)
    cluster.run_command("df", "-h")
    threads = [threading.Thread(target=overwrite_file, args=(path, block, results), daemon=True) for path in paths[:4]]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    cluster.run_command("df", "-h")
    failure_count = sum(value != len(block) for _, value, _ in results)
    max_duration = max(duration for _, _, duration in results)
    return failure_count == 0 and max_duration < 5, (
        f"expected no failure and under 5 s, actual {failure_count} failures and {max_duration} s in {len(results)} overwrites"
    )


run_main(check_latency)
