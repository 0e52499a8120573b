"""Directories that another mount has moved can be renamed.

Steps, without concurrency: mount 0 creates and opens first/job and second/job. Mount 1 (--control: mount 0) swaps them with RENAME_EXCHANGE.
Mount 0 swaps them again. Expected: no error.
"""

import ctypes
import errno
import os
from collections import Counter

from clients_support import start_process
from mount_support import IS_CONTROL, run_test

AT_FDCWD, RENAME_EXCHANGE, ROUND_COUNT = -100, 2, 20


def exchange_directories(directory):
    paths = [f"{directory}/{parent}/job".encode() for parent in ("first", "second")]
    result = ctypes.CDLL(None, use_errno=True).renameat2(AT_FDCWD, paths[0], AT_FDCWD, paths[1], RENAME_EXCHANGE)
    return errno.errorcode[ctypes.get_errno()] if result else "ok"


def run_rounds(_connection, local, remote):
    results = Counter()
    for index in range(ROUND_COUNT):
        for parent in ("first", "second"):
            os.makedirs(f"{local}/{index}/{parent}/job")
            os.open(f"{local}/{index}/{parent}/job", os.O_RDONLY)
        results[tuple(exchange_directories(f"{mount}/{index}") for mount in (remote, local))] += 1
    return dict(results)


def check_exchanges(cluster):
    cluster.start_cluster("--servers", "3", "--mounts", "2")
    os.chmod(cluster.directory, 0o755)
    os.chmod(cluster.mounts[0], 0o777)
    actual = start_process(run_rounds, cluster.mounts[0], cluster.mounts[0 if IS_CONTROL else 1])[0].recv()
    expected = {("ok", "ok"): ROUND_COUNT}
    return actual == expected, f"results of both exchanges: expected: {expected}; actual: {actual}"


run_test(check_exchanges, timeout=60)
