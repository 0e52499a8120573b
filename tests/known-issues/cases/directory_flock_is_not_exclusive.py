"""`flock` locks are cluster-wide.

Mount 0 takes an exclusive `flock` on a directory, as `flock DIRECTORY COMMAND` does. Mount 1 then requests one without waiting.
Expected: one of the two calls fails. `--control` locks a regular file.
"""

import fcntl
import os

from fault_cluster import (
    IS_CONTROL,
    Cluster,
    call_with_timeout,
    run_reproducer,
    write_file,
)


def run_scenario():
    cluster = Cluster("--servers", 3, "--mounts", 2)
    os.mkdir(f"{cluster.mounts[0]}/run")
    write_file(f"{cluster.mounts[0]}/run/file", b"")
    descriptors = [os.open(f"{mount}/run/file" if IS_CONTROL else f"{mount}/run", os.O_RDONLY) for mount in cluster.mounts[:2]]
    results = [call_with_timeout(lambda: fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB), 10)[0] for descriptor in descriptors]  # noqa: B023
    return "error" in results, f"expected at most 1 holder of the exclusive lock, actual: {results.count('ok')}"


run_reproducer(run_scenario)
