"""The renewals of mounts that make one cached call in 10 s saturate the metadata leader.

Steps: each of 400 mounts calls `stat` once in 10 s. Ten write small files, which ten others read. Each replica gets 0.09 cores.
Expected: no call takes 5 s. With --control, 20 mounts make the same calls.
"""

import itertools
import os
from pathlib import Path

from load_support import (
    check_baseline,
    check_longest_call,
    run_load_test,
    set_cpu_quota,
    start_cluster_with_mounts,
    start_spread_probes,
)
from local_cluster import write_file
from mount_support import IS_CONTROL

WRITER_COUNT = 10


def check_calls(cluster, _):
    mounts, indexes = start_cluster_with_mounts(cluster, 2 * WRITER_COUNT if IS_CONTROL else 400), itertools.count()
    replica_ids = cluster.get_process_ids("meta")

    def transfer_file(rank):
        name = f"{rank}/{next(indexes)}"
        write_file(f"{mounts[rank]}/{name}", bytes(1 << 16))
        assert Path(mounts[rank + WRITER_COUNT], name).read_bytes() == bytes(1 << 16), f"{name} has other bytes"

    for rank in range(WRITER_COUNT):
        os.mkdir(f"{mounts[rank]}/{rank}")
    probes = start_spread_probes(transfer_file, range(WRITER_COUNT), 2)
    probes += start_spread_probes(os.stat, [f"{mount}/input" for mount in mounts], len(mounts) / 40)
    check_baseline(probes)
    set_cpu_quota(replica_ids, 0.09)
    return check_longest_call(cluster, probes, 30)


run_load_test(check_calls)
