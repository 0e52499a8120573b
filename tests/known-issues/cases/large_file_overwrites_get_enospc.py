"""Small overwrites store whole copies, and a file that is larger than the free space cannot be repacked.

Steps: on 7 servers of 40 MiB, write one file in 1 MiB calls until the pool is full. Overwrite 16 MiB of it in 128 KiB calls.
Expected: the overwrites succeed, and the pool gets its headroom back. --control overwrites in 1 MiB calls.
"""

import errno
import os
import time

from administration_support import IS_CONTROL, run_main
from local_cluster import KIB, MIB, Cluster, generate_bytes


def write_blocks(path, block, start, end):
    """Return False after ENOSPC."""
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    try:
        for offset in range(start, end, len(block)):
            os.pwrite(descriptor, block, offset)
    except OSError as error:
        if error.errno != errno.ENOSPC:
            raise
        return False
    return True


def check_overwrites():
    cluster, block = Cluster("--servers", 7, "--capacity", "40M"), generate_bytes(0, MIB)
    path = f"{cluster.mounts[0]}/file"
    write_blocks(path, block, 0, 280 * MIB)
    time.sleep(1)
    old_bytes = sum(target["stored_bytes"] for target in cluster.get_targets())
    has_succeeded = write_blocks(path, block if IS_CONTROL else block[: 128 * KIB], 64 * MIB, 80 * MIB)
    time.sleep(5)
    added_mib = (sum(target["stored_bytes"] for target in cluster.get_targets()) - old_bytes) // MIB
    outcome = "success" if has_succeeded else "ENOSPC"
    return has_succeeded and added_mib < 8, f"expected success and under 8 MiB more on the targets, actual {outcome} and {added_mib} MiB"


run_main(check_overwrites)
