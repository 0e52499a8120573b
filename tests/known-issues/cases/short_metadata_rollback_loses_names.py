"""A rollback of all metadata replicas by under a second loses an acknowledged mkdir, and nothing reports it.

Steps: copy the disks of all replicas, create a directory, and kill the replicas at once. Start them on the copies (--control: on
their own disks). Expected: the directory exists, or the cluster refuses to serve.
"""

import os
import signal
import time

from fault_cluster import (
    IS_CONTROL,
    Cluster,
    call_with_timeout,
    run_program,
    run_reproducer,
)

REPLICAS = ["meta-0", "meta-1", "meta-2"]


def run_scenario():
    cluster = Cluster("--servers", 3, "--mounts", 2)
    os.mkdir(f"{cluster.mounts[0]}/earlier")
    time.sleep(2)
    process_ids, directories = cluster.get_process_ids(), [f"{cluster.directory}/nodes/{name}" for name in REPLICAS]

    def signal_replicas(signal_number):
        for name in REPLICAS:
            os.kill(process_ids[name], signal_number)

    signal_replicas(signal.SIGSTOP)
    for directory in directories:
        run_program("cp", "-a", f"{directory}/data", f"{directory}/old")
    signal_replicas(signal.SIGCONT)
    os.mkdir(f"{cluster.mounts[0]}/confirmed")
    signal_replicas(signal.SIGKILL)
    time.sleep(1)
    for directory in [] if IS_CONTROL else directories:
        run_program("rm", "-r", f"{directory}/data")
        os.rename(f"{directory}/old", f"{directory}/data")
    cluster.control_nodes("start", *REPLICAS)
    time.sleep(5)
    outcome, names, _ = call_with_timeout(lambda: os.listdir(cluster.mounts[1]), 15)
    return outcome != "ok" or "confirmed" in names, f"expected both directories or a refusal, actual: {outcome} {names}"


run_reproducer(run_scenario)
