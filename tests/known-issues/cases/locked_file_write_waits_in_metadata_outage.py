"""Without a metadata majority, I/O to open files' existing objects continues.

1. Open two existing files for writing. Take a `flock` on `locked`, as HDF5 and NetCDF-4 do, and write to it. Leave `unwritten` unwritten.
   `--control` takes no lock, and writes to both.
2. Kill two of three metadata replicas. After 32 s, overwrite the first bytes of each file.

Expected: both writes return.
"""

import fcntl
import os
import time

from fault_cluster import (
    IS_CONTROL,
    Cluster,
    call_with_timeout,
    run_reproducer,
    write_file,
)


def run_scenario():
    cluster = Cluster("--servers", 3)
    os.mkdir(directory := f"{cluster.mounts[0]}/run")
    for name in ("locked", "unwritten"):
        write_file(f"{directory}/{name}", b"old")
    time.sleep(8)
    descriptors = {name: os.open(f"{directory}/{name}", os.O_RDWR) for name in ("locked", "unwritten")}
    os.pwrite(descriptors["locked"], b"one", 0)
    if IS_CONTROL:
        os.pwrite(descriptors["unwritten"], b"one", 0)
    else:
        fcntl.flock(descriptors["locked"], fcntl.LOCK_EX)
    cluster.control_nodes("kill", "meta-0", "meta-1")
    time.sleep(32)
    results = {name: call_with_timeout(lambda: os.pwrite(descriptor, b"two", 0), 10)[0] for name, descriptor in descriptors.items()}  # noqa: B023
    return set(results.values()) == {"ok"}, f"expected both writes to return within 10 s, actual: {results}"


run_reproducer(run_scenario)
