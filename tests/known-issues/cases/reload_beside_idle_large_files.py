"""One SIGHUP to each mount, as in a package upgrade, overloads all storage servers if the mounts have idle, open large files.

Steps: eight mounts keep 1,280 files open for writing, and are reloaded.
Expected: no write takes 5 s. With --control each file has one object.
"""

import os
import signal

from load_support import check_longest_call, run_load_test, start_job_with_open_files
from mount_support import IS_CONTROL, MIB


def check_calls(cluster, runner):
    probes = start_job_with_open_files(cluster, 1280, 4096 if IS_CONTROL else 300 * MIB)
    process_ids = runner.apply(cluster.get_process_ids, ("mount",))
    for index in range(8):
        os.kill(process_ids[f"mount-{index}"], signal.SIGHUP)
    return check_longest_call(cluster, probes, 40)


run_load_test(check_calls)
