"""In a full pool, a write that follows the deletion of all data gets ENOSPC at once instead of waiting for that space.

Steps: a user fills the pool with one file and closes it. After 15 s the user unlinks it, and at once (--control: after 4 s) writes 20 MiB.
Expected: the write waits up to 4 s for the deletion, and succeeds.
"""

import errno
import os
import time

from clients_support import start_process
from joined_cluster import IS_CONTROL, MIB, Cluster, finish_test


class SmallCluster(Cluster):
    def create_disk(self, name, size="1G"):
        return super().create_disk(name, "96M" if name[0] == "s" else size)


def write_blocks(path, block_count):
    """Return the result, and the duration of the last write."""
    block, start_time = os.urandom(MIB), time.monotonic()
    try:
        with open(path, "wb", buffering=0) as file:
            for _ in range(block_count):
                start_time = time.monotonic()
                file.write(block)
    except OSError as error:
        return errno.errorcode[error.errno], time.monotonic() - start_time
    return "ok", time.monotonic() - start_time


def run_calls(_connection, mount):
    assert write_blocks(f"{mount}/old", 1000)[0] == "ENOSPC"
    time.sleep(15)
    os.unlink(f"{mount}/old")
    if IS_CONTROL:
        time.sleep(4)
    return write_blocks(f"{mount}/new", 20)


cluster = SmallCluster(server_count=4, timeout=100)
result, duration = start_process(run_calls, cluster.mount)[0].recv()
finish_test(result == "ok", "ok", f"{result} after {duration:.1f} s")
