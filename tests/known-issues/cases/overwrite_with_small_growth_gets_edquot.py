"""Only a write that would exceed a quota gets EDQUOT, and overwrites succeed.

Steps: under a 16 MiB directory quota, write a file of 15.5 MiB. Rewrite its last 768 KiB and one more byte with a single `pwrite`.
`--control` writes the same bytes with two calls: the overwrite, and the one new byte.
Expected: success, since the usage afterwards is 512 KiB below the limit.
"""

import os

from checked_cluster import (
    IS_CONTROL,
    create_quota_cluster,
    get_used_bytes,
    is_refused_by_quota,
    run_test,
)
from local_cluster import KIB, MIB, write_file

LIMIT_BYTES, FILE_SIZE, OVERWRITTEN_BYTES = 16 * MIB, 15 * MIB + 512 * KIB, 768 * KIB


def check_overwrite():
    cluster, directory = create_quota_cluster(LIMIT_BYTES)
    write_file(f"{directory}/output", b"a" * FILE_SIZE)
    descriptor = os.open(f"{directory}/output", os.O_WRONLY)
    offset = FILE_SIZE - OVERWRITTEN_BYTES
    writes = [(offset, OVERWRITTEN_BYTES), (FILE_SIZE, 1)] if IS_CONTROL else [(offset, OVERWRITTEN_BYTES + 1)]
    is_refused = is_refused_by_quota(lambda: [os.pwrite(descriptor, b"b" * length, offset) for offset, length in writes])
    actual = f"{'EDQUOT' if is_refused else 'success'} with {LIMIT_BYTES - get_used_bytes(cluster)} bytes below the limit"
    return not is_refused, "success of a write that adds 1 byte", actual


run_test(check_overwrite)
