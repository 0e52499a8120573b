"""A migration stalls a write for less than 5 s, and backs off instead of blocking clients.

Steps: pool `fast` has 6 servers limited to 20 MiB/s each, and pool `slow` has 6 limited to 2 MiB/s. Eight threads overwrite a 48 MiB
file with two whole copies in pool `fast` at 32 MiB/s in total, with at most 8 MiB in flight. Run `migrate -p slow`. No fault.
Expected: for 110 s, each write returns within 5 s.
--control: the servers of pool `slow` are limited to 20 MiB/s too.
"""

import itertools
import os
import threading
import time

from checked_cluster import IS_CONTROL, TestCluster, run_test
from local_cluster import MIB, generate_bytes, log_message, write_file

FILE_MIB, THREAD_COUNT, TOTAL_RATE_MIB, LOAD_SECONDS = 48, 8, 32, 110


def test_write_latency_during_migration():
    cluster = TestCluster("--servers", 6, "--pool", "fast", "--bandwidth-limit", 20, "--capacity", "400M")
    destination_limit = 20 if IS_CONTROL else 2
    cluster.run_checked("server", "add", "--count", 6, "--pool", "slow", "--bandwidth-limit", destination_limit, "--capacity", "400M")
    cluster.run_checked("wait")
    os.mkdir(f"{cluster.mounts[0]}/job")
    path, block, latencies = f"{cluster.mounts[0]}/job/data", generate_bytes(1, MIB), []
    cluster.run_checked("setstripe", "-p", "fast", "-c", 6, "-S", "1M", "-N", 2, path)
    write_file(path, block * FILE_MIB)
    descriptor, is_stopped = os.open(path, os.O_WRONLY), threading.Event()

    def overwrite_blocks(thread_index):
        for block_index in itertools.cycle(range(thread_index, FILE_MIB, THREAD_COUNT)):
            start_time = time.monotonic()
            os.pwrite(descriptor, block, block_index * MIB)
            latencies.append(time.monotonic() - start_time)
            if is_stopped.wait(max(0, start_time + THREAD_COUNT / TOTAL_RATE_MIB - time.monotonic())):
                return

    threads = [threading.Thread(target=overwrite_blocks, args=(index,), daemon=True) for index in range(THREAD_COUNT)]
    for thread in threads:
        thread.start()
    time.sleep(5)
    migration_id, end_time, previous_state = cluster.start_migration(path, "-p", "slow"), time.monotonic() + LOAD_SECONDS, None
    while time.monotonic() < end_time and max(latencies) < 5:
        migration = cluster.get_migration(migration_id)
        state = f"phase {migration['phase']}, backed off: {bool(migration['wait_reason'])}, slowest write {max(latencies):.0f} s"
        if state != previous_state:
            log_message(previous_state := state)
        time.sleep(0.5)
    is_stopped.set()
    for thread in threads:
        thread.join(10)
    return max(latencies) < 5, "each write returns within 5 s", f"slowest {max(latencies):.1f} s of {len(latencies)} writes"


run_test(test_write_latency_during_migration)
