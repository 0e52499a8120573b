"""64 KiB overwrites of coded files take the whole headroom, and then get ENOSPC. There is no fault and no file grows.

Steps: on 6 servers of 120 MiB, write 8 files of 48 MiB in 1 MiB calls, which is 83% of what `df` offers. Overwrite them once, in order,
in 64 KiB calls. Expected: every overwrite succeeds. --control overwrites in 1 MiB calls.
"""

import os
import time

from administration_support import IS_CONTROL, run_main
from local_cluster import KIB, MIB, Cluster, call_with_timeout, generate_bytes


def check_overwrites():
    cluster = Cluster("--servers", 6, "--capacity", "120M")
    paths, block = [f"{cluster.mounts[0]}/{index}" for index in range(8)], generate_bytes(0, MIB)
    for path in paths:
        with open(path, "wb", buffering=0) as file:
            file.writelines(block for _ in range(48))
    time.sleep(4)
    cluster.run_command("df", "-h")
    block, overwritten_bytes = block if IS_CONTROL else block[: 64 * KIB], 0
    for path in paths:
        descriptor = os.open(path, os.O_RDWR)
        for offset in range(0, 48 * MIB, len(block)):
            state, value, duration = call_with_timeout(lambda: os.pwrite(descriptor, block, offset), 30)  # noqa: B023
            if state != "ok":
                cluster.run_command("df", "-h")
                return False, f"expected 384 MiB of overwrites, actual {value!r} in {duration} s after {overwritten_bytes // MIB} MiB"
            overwritten_bytes += len(block)
        os.close(descriptor)
    return True, f"expected 384 MiB of overwrites, actual {overwritten_bytes // MIB} MiB"


run_main(check_overwrites)
