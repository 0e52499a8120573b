"""Directories that another mount has moved can be renamed.

Steps, without concurrency: mount 0 creates and opens old/first and old/second. Mount 1 (--control: mount 0) moves them to first/job and
second/job. Mount 0 swaps those with RENAME_EXCHANGE. Expected: no error.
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
            os.makedirs(f"{local}/{index}/old/{parent}")
            os.open(f"{local}/{index}/old/{parent}", os.O_RDONLY)
            os.mkdir(f"{remote}/{index}/{parent}")
            os.rename(f"{remote}/{index}/old/{parent}", f"{remote}/{index}/{parent}/job")
        results[exchange_directories(f"{local}/{index}")] += 1
    return dict(results)


def check_exchanges(cluster):
    cluster.start_cluster("--servers", "3", "--mounts", "2")
    os.chmod(cluster.directory, 0o755)
    os.chmod(cluster.mounts[0], 0o777)
    actual = start_process(run_rounds, cluster.mounts[0], cluster.mounts[0 if IS_CONTROL else 1])[0].recv()
    expected = {"ok": ROUND_COUNT}
    return actual == expected, f"results of the exchanges: expected: {expected}; actual: {actual}"


run_test(check_exchanges, timeout=60)
