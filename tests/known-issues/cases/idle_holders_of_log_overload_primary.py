"""Mounts that only keep a growing log open overload its primary, and then each successor.

Steps: 400 mounts have one log open, and another appends a line each second. Each storage server gets 0.03 cores.
Expected: no call takes 5 s. With --control the 400 mounts have closed the log.
"""

import os

from load_support import (
    check_baseline,
    check_longest_call,
    run_load_test,
    set_cpu_quota,
    start_cluster_with_mounts,
    start_file_writer,
)
from mount_support import IS_CONTROL
from network_cluster import Probe


def check_calls(cluster, _):
    mounts = start_cluster_with_mounts(cluster, 400)
    server_ids = cluster.get_process_ids("storage")
    log_descriptor = os.open(f"{cluster.mounts[0]}/log", os.O_CREAT | os.O_WRONLY | os.O_APPEND)
    os.write(log_descriptor, b"line\n")
    descriptors = [os.open(f"{mount}/log", os.O_RDONLY) for mount in mounts]
    for descriptor in descriptors if IS_CONTROL else []:
        os.close(descriptor)
    probes = [Probe(lambda: os.write(log_descriptor, b"line\n"), interval=1), start_file_writer(cluster.mounts[0])]
    check_baseline(probes)
    set_cpu_quota(server_ids, 0.03)
    return check_longest_call(cluster, probes, 30)


run_load_test(check_calls)
