"""A move costs at most 20% of the write rate, or else backs off and names the server.

Steps: pool `fast` has 6 servers limited to 20 MiB/s each, and pool `slow` has 6 limited to 2 MiB/s. Eight threads overwrite a 48 MiB
file in pool `fast` (default code 4+1) at 32 MiB/s in total. Run `migrate -p slow` with the default --slowdown-budget. No fault.
Expected: from 10 to 30 s after the start of the migration the writers keep most of their rate (the script accepts 60%).
--control: the file has whole copies (-N 2), and its migration does not swap.
"""

import itertools
import os
import threading
import time

from checked_cluster import IS_CONTROL, TestCluster, run_test
from local_cluster import MIB, generate_bytes, log_message, write_file

FILE_MIB, THREAD_COUNT, TOTAL_RATE_MIB = 48, 8, 32


def test_slowdown_budget():
    cluster = TestCluster("--servers", 6, "--pool", "fast", "--bandwidth-limit", 20, "--capacity", "400M")
    cluster.run_checked("server", "add", "--count", 6, "--pool", "slow", "--bandwidth-limit", 2, "--capacity", "400M")
    cluster.run_checked("wait")
    os.mkdir(f"{cluster.mounts[0]}/job")
    path, block, completions = f"{cluster.mounts[0]}/job/data", generate_bytes(1, MIB), []
    cluster.run_checked("setstripe", "-p", "fast", "-c", 6, "-S", "1M", *(["-N", 2] if IS_CONTROL else []), path)
    write_file(path, block * FILE_MIB)
    descriptor, is_stopped = os.open(path, os.O_WRONLY), threading.Event()

    def overwrite_blocks(thread_index):
        for block_index in itertools.cycle(range(thread_index, FILE_MIB, THREAD_COUNT)):
            start_time = time.monotonic()
            os.pwrite(descriptor, block, block_index * MIB)
            completions.append((time.monotonic(), time.monotonic() - start_time))
            if is_stopped.wait(max(0, start_time + THREAD_COUNT / TOTAL_RATE_MIB - time.monotonic())):
                return

    def measure_rate(seconds):
        start_count = len(completions)
        time.sleep(seconds)
        return (len(completions) - start_count) / seconds

    threads = [threading.Thread(target=overwrite_blocks, args=(index,), daemon=True) for index in range(THREAD_COUNT)]
    for thread in threads:
        thread.start()
    initial_rate, migration_id, rates = measure_rate(5), cluster.start_migration(path, "-p", "slow"), []
    for _ in range(6):
        rates.append(measure_rate(5))
        migration = cluster.get_migration(migration_id)
        log_message(f"{rates[-1]:.1f} MiB/s, phase {migration['phase']}, wait_reason {migration['wait_reason']}")
    is_stopped.set()
    for thread in threads:
        thread.join(10)
    later_rate = sum(rates[2:]) / len(rates[2:])
    max_latency = max(seconds for _, seconds in completions)
    actual = f"{later_rate:.1f} MiB/s ({later_rate / initial_rate:.0%}), slowest write {max_latency:.1f} s, phase {migration['phase']}"
    return later_rate >= 0.6 * initial_rate, f"at least 60% of {initial_rate:.1f} MiB/s", actual


run_test(test_slowdown_budget)
