"""Of two concurrent renames of one name, only one succeeds.

Steps: a process on each of two mounts claims each job with `rename("job.N", "job.N.claimed")`. One mount runs in a PID namespace of its
own (--control: in that of the processes), and another process calls `stat` on it. Expected: one call succeeds, and the other gets ENOENT.
"""

import contextlib
import os
import random
import time

from clients_support import PROCESSES, start_mount, start_process
from mount_support import IS_CONTROL, run_test

JOB_COUNT = 1000


def claim_jobs(_connection, directory, barrier):
    claimed_indexes = set()
    for index in range(JOB_COUNT):
        barrier.wait()
        time.sleep(random.uniform(0, 0.002))
        with contextlib.suppress(FileNotFoundError):
            os.rename(f"{directory}/job.{index}", f"{directory}/job.{index}.claimed")
            claimed_indexes.add(index)
    return claimed_indexes


def repeat_stat(connection, directory):
    while not connection.poll():
        os.stat(directory)


def check_claims(cluster):
    cluster.start_cluster("--servers", "3", "--mounts", "1")
    launcher = [] if IS_CONTROL else ["unshare", "--pid", "--fork"]
    mounts = [cluster.mounts[0], start_mount(cluster, "container", "allow_uninspectable", launcher)[0]]
    os.mkdir(f"{mounts[0]}/queue")
    os.chmod(f"{mounts[0]}/queue", 0o777)
    for index in range(JOB_COUNT):
        os.mkfifo(f"{mounts[0]}/queue/job.{index}")
    barrier = PROCESSES.Barrier(2)
    load = start_process(repeat_stat, mounts[1])[0]
    connections = [start_process(claim_jobs, f"{mount}/queue", barrier)[0] for mount in mounts]
    first, second = (connection.recv() for connection in connections)
    load.send("stop")
    return not first & second, f"jobs for which both renames returned 0: expected: 0; actual: {len(first & second)} of {JOB_COUNT}"


run_test(check_claims, timeout=300)
