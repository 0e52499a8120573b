"""Data that is appended during a restore counts in `st_blocks` and against the quota.

Steps, without any fault: a tree has a quota of 110 MiB and one released file of 100 MiB. `restore -W 1` starts a slow restore, and a
program appends 1 MiB at a time until EDQUOT, at most 90 MiB. The file is then archived and released again.
`--control` lets the restore finish first.
Expected: at most 116 MiB are stored (the limit, 1/32 of it and two writes), and `st_blocks` of the released file covers its data.
"""

import errno
import os
import time

from archive_cluster import IS_CONTROL, run_test
from local_cluster import MIB, generate_bytes, write_file


def test_quota(cluster):
    directory, block = f"{cluster.mounts[0]}/tree", generate_bytes(1, MIB)
    path = f"{directory}/file"
    os.mkdir(directory)
    cluster.check_command("quota", "set", "--bytes", "110M", directory)
    write_file(path, block * 100)
    cluster.release_file(path)
    cluster.check_command("restore", *([] if IS_CONTROL else ["-W", 1, "--detach"]), path)
    try:
        with open(path, "ab", buffering=0) as file:
            for _ in range(90):
                file.write(block)
                time.sleep(0.05)
    except OSError as error:
        assert error.errno == errno.EDQUOT, error
    cluster.release_file(path)
    time.sleep(5)
    cluster.run_command("quota", "show", directory)
    size_mib, allocated_mib = os.stat(path).st_size // MIB, os.stat(path).st_blocks * 512 // MIB
    return (
        size_mib <= 116 and allocated_mib == size_mib,
        f"expected at most 116 MiB, all in st_blocks, actual {size_mib} MiB of data and {allocated_mib} MiB in st_blocks",
    )


run_test(test_quota)
