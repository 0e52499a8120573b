"""getcwd follows a rename on the same mount, also while another process calls stat on the old name.

Steps, with one mount and no fault: a process renames its working directory from step0 to step1, step2 and so on. Another process calls
stat on the current name (--control: on the parent). Expected: each getcwd, 20 ms after the rename, has the new name.
"""

import errno
import os
import time
from collections import Counter

from clients_support import PROCESSES, start_process
from joined_cluster import IS_CONTROL, Cluster, finish_test

ROUND_COUNT = 100


def poll_directory(_connection):
    while current_index.value < ROUND_COUNT:
        os.path.exists(home if IS_CONTROL else f"{home}/step{current_index.value}")


def rename_directory(_connection):
    os.makedirs(f"{home}/step0")
    os.chdir(f"{home}/step0")
    results = Counter()
    for index in range(1, ROUND_COUNT + 1):
        os.rename(f"{home}/step{index - 1}", f"{home}/step{index}")
        time.sleep(0.02)
        try:
            results["ok" if os.getcwd() == f"{home}/step{index}" else "wrong path"] += 1
        except OSError as error:
            results[errno.errorcode[error.errno]] += 1
        current_index.value = index
        time.sleep(0.01)
    return dict(results)


cluster = Cluster(timeout=100)
home, current_index = f"{cluster.mount}/home", PROCESSES.RawValue("i", 0)
start_process(poll_directory)
actual = start_process(rename_directory)[0].recv()
finish_test(actual == {"ok": ROUND_COUNT}, {"ok": ROUND_COUNT}, actual)
