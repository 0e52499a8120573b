"""After a leader failure, the holders of one small file overload each of its primaries in turn.

Steps: 400 mounts keep a sealed file open, and each reads it once in 10 s. Each storage server gets 0.025 cores. Stop the leader.
Expected: no call takes 5 s. With --control, 10 mounts make the same 40 reads a second.
"""

import os
import signal
import time

from load_support import (
    check_baseline,
    check_longest_call,
    find_replica_name,
    run_load_test,
    set_cpu_quota,
    start_cluster_with_mounts,
    start_file_writer,
    start_spread_probes,
)
from mount_support import IS_CONTROL


def check_calls(cluster, runner):
    mounts = start_cluster_with_mounts(cluster, 400)[: 10 if IS_CONTROL else None]
    server_ids, replica_ids = cluster.get_process_ids("storage"), cluster.get_process_ids("meta")
    time.sleep(15)  # By then the file is sealed.
    descriptors = [os.open(f"{mount}/input", os.O_RDONLY) for mount in mounts]
    probes = start_spread_probes(lambda descriptor: os.pread(descriptor, 1 << 16, 0), descriptors, len(mounts) / 40)
    probes.append(start_file_writer(cluster.mounts[0]))
    leader_name = runner.apply(find_replica_name, (cluster, "leader"))
    set_cpu_quota(server_ids, 0.025)
    check_baseline(probes)
    os.kill(replica_ids[leader_name], signal.SIGSTOP)
    return check_longest_call(cluster, probes, 40)


run_load_test(check_calls)
