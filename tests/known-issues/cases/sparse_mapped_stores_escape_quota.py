"""Stores through a mapping get EDQUOT, and the overshoot is at most 1/32 of the limit plus twice the writes in flight.

Steps: limit a directory to 16 MiB. Map a sparse 256 MiB file in it, like a new numpy.memmap. Assign an array that has one nonzero byte
in each 1,024, in steps of 1 MiB with an `msync` after each. `--control` assigns only nonzero bytes.
Expected: the file stores at most 18.5 MiB, by `st_blocks` and by `quota show`.
"""

import mmap
import os

from checked_cluster import (
    IS_CONTROL,
    create_quota_cluster,
    get_used_bytes,
    is_refused_by_quota,
    run_test,
)
from local_cluster import MIB

LIMIT_BYTES, FILE_SIZE = 16 * MIB, 256 * MIB
MAX_STORED_BYTES = LIMIT_BYTES + LIMIT_BYTES // 32 + 2 * MIB


def check_mapped_stores():
    cluster, directory = create_quota_cluster(LIMIT_BYTES)
    descriptor = os.open(f"{directory}/mask", os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, FILE_SIZE)
    mapping = mmap.mmap(descriptor, FILE_SIZE)
    block = b"\1" * MIB if IS_CONTROL else (b"\1" + bytes(1023)) * 1024

    def store_blocks():
        for offset in range(0, FILE_SIZE, MIB):
            mapping[offset : offset + MIB] = block
            mapping.flush(offset, MIB)

    is_refused = is_refused_by_quota(store_blocks, 120)
    stored_bytes = max(os.stat(f"{cluster.mounts[1]}/project/mask").st_blocks * 512, get_used_bytes(cluster))
    actual = f"{stored_bytes / MIB:.1f} MiB stored, {'EDQUOT' if is_refused else 'no error'}"
    return stored_bytes <= MAX_STORED_BYTES, f"at most {MAX_STORED_BYTES / MIB} MiB stored", actual


run_test(check_mapped_stores)
