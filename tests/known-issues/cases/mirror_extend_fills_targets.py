"""`mirror extend` takes the headroom and then every free byte, so overwrites of another file get ENOSPC.

Steps: on 4 servers of 200 MiB, store a tree of 256 MiB and a job's file of 24 MiB. Run `mirror extend` on the tree, whose third copies
do not fit. Then overwrite the job's file in place.
Expected: the command refuses or waits, the headroom stays free, and all overwrites succeed. --control omits `mirror extend`.
"""

import os
import time

from administration_support import IS_CONTROL, run_main
from local_cluster import (
    MIB,
    Cluster,
    call_with_timeout,
    generate_bytes,
    log_message,
    write_file,
)


def check_overwrites():
    cluster = Cluster("--servers", 4, "--capacity", "200M")
    mount = cluster.mounts[0]
    os.mkdir(f"{mount}/results")
    for index in range(32):
        write_file(f"{mount}/results/{index}", generate_bytes(index, 8 * MIB))
    write_file(f"{mount}/job", generate_bytes("job", 24 * MIB))
    time.sleep(3)
    cluster.run_command("df", "-h")
    if not IS_CONTROL:
        result = cluster.run_command("mirror", "extend", f"{mount}/results", timeout=15, is_quiet=True)
        log_message(f"mirror extend: status {result.returncode}, {len(result.stdout.splitlines())} of 32 files extended")
    time.sleep(2)
    cluster.run_command("df", "-h")
    available_mib = sum(target["available_bytes"] for target in cluster.get_targets()) // MIB
    descriptor = os.open(f"{mount}/job", os.O_RDWR)
    results = [call_with_timeout(lambda: os.pwrite(descriptor, bytes(MIB), offset), 8) for offset in range(0, 24 * MIB, 4 * MIB)]  # noqa: B023
    failures = [result for result in results if result[0] != "ok"]
    return not failures and available_mib >= 170, (
        f"expected 0 of 6 failed overwrites and 170 MiB of headroom, actual {len(failures)} {failures[:1]} and {available_mib} MiB"
    )


run_main(check_overwrites)
