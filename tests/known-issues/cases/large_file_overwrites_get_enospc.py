"""Small overwrites store whole copies, and a file that is larger than the free space cannot be repacked.

Steps: on 7 servers of 40 MiB, write one file of 160 MiB in 1 MiB calls. Overwrite it in 128 KiB calls.
Expected: every overwrite succeeds. --control overwrites in 1 MiB calls.
"""

import errno
import os

from administration_support import IS_CONTROL, run_main
from local_cluster import KIB, MIB, Cluster, generate_bytes


def check_overwrites():
    cluster, block = Cluster("--servers", 7, "--capacity", "40M"), generate_bytes(0, MIB)
    descriptor = os.open(f"{cluster.mounts[0]}/file", os.O_RDWR | os.O_CREAT)
    for offset in range(0, 160 * MIB, MIB):
        os.pwrite(descriptor, block, offset)
    block = block if IS_CONTROL else block[: 128 * KIB]
    for offset in range(0, 160 * MIB, len(block)):
        try:
            os.pwrite(descriptor, block, offset)
        except OSError as error:
            return False, f"expected 160 MiB of overwrites, actual {errno.errorcode[error.errno]} after {offset // MIB} MiB"
    return True, "expected 160 MiB of overwrites, actual 160 MiB"


run_main(check_overwrites)
