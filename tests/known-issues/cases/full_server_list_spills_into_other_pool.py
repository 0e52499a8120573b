"""A file that outgrows the servers of `setstripe -o` moves to another pool.

Steps: write up to 250 MiB to a file on three servers of 100 MiB, beside three large servers of another pool.
Expected: no replica on another server. --control selects the same servers with `-p`.
"""

import os
import time

from local_cluster import generate_bytes
from mount_support import IS_CONTROL, MIB, run_test
from space_support import write_until_full


def check_placement(cluster):
    cluster.start_cluster("--servers", 3, "--capacity", "100M", "--pool", "scratch")
    cluster.run_checked("server", "add", "--count", 3, "--capacity", "1G", "--pool", "home")
    cluster.run_checked("wait")
    path = f"{cluster.mounts[0]}/output"
    cluster.run_checked("setstripe", *(["-p", "scratch"] if IS_CONTROL else ["-o", "0-2"]), path)
    write_until_full(os.open(path, os.O_WRONLY), generate_bytes(1, MIB), 250)
    time.sleep(3)
    objects = [entry for component in cluster.query_json("getstripe", path)["components"] for entry in component["objects"]]
    server_ids = sorted({replica["server"] for entry in objects for replica in entry["replicas"]})
    return max(server_ids) <= 2, f"expected: replicas only on servers 0 to 2; actual: {server_ids}"


run_test(check_placement)
