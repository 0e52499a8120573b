"""Idle read-only descriptors of large files that other mounts have open for writing overload all storage servers.

Steps: eight mounts keep 768 files open for writing. 64 threads read each file's header on another mount, and keep the descriptor.
Expected: no call takes 5 s. --control closes each descriptor after its read.
"""

import itertools
import os

from load_support import check_longest_call, run_load_test, start_job_with_open_files
from mount_support import IS_CONTROL
from network_cluster import Probe

FILE_COUNT, THREAD_COUNT = 768, 64


def check_calls(cluster, _):
    probes, indexes = start_job_with_open_files(cluster, FILE_COUNT), itertools.count()

    def read_header():
        index = next(indexes)
        descriptor = os.open(f"{cluster.mounts[(index + 1) % 8]}/{index}", os.O_RDONLY)
        assert os.pread(descriptor, 4096, 0) == b"x" * 4096, f"file {index} has another header"
        if IS_CONTROL:
            os.close(descriptor)

    probes += [Probe(read_header, interval=0, call_limit=FILE_COUNT // THREAD_COUNT) for _ in range(THREAD_COUNT)]
    return check_longest_call(cluster, probes, 50)


run_load_test(check_calls)
