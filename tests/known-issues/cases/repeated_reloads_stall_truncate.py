"""Calls continue while a mount's worker is replaced.

Steps: on each of two mounts, one process stores to a mapped file, and another truncates it after the mapped range. For 12 s, one mount
gets a SIGHUP every second (--control: none). Expected: no ftruncate lasts 10 s.
"""

import mmap
import os
import random
import signal
import time
from pathlib import Path

from clients_support import start_mount, start_process
from mount_support import IS_CONTROL, run_test

MAPPED_LENGTH, SIGNAL_COUNT, MAX_DURATION = 1 << 20, 12, 10


def repeat_changes(connection, path, is_truncating):
    descriptor, max_duration = os.open(path, os.O_RDWR), 0
    mapping = None if is_truncating else mmap.mmap(descriptor, MAPPED_LENGTH)
    connection.send("ready")
    while not connection.poll():
        offset, start_time = random.randrange(MAPPED_LENGTH), time.monotonic()
        if is_truncating:
            os.ftruncate(descriptor, MAPPED_LENGTH + offset)
        else:
            mapping[offset] = 1
        max_duration = max(max_duration, time.monotonic() - start_time)
        time.sleep(0.005)
    return max_duration


def check_durations(cluster):
    cluster.start_cluster("--servers", "3", "--mounts", "1")
    path = Path(cluster.mounts[0], "file")
    path.write_bytes(b"a" * MAPPED_LENGTH)
    path.chmod(0o666)
    mount, supervisor_id = start_mount(cluster, "reloaded")
    paths = (path, f"{mount}/file")
    store_connections = [start_process(repeat_changes, name, False)[0] for name in paths]
    connections = [start_process(repeat_changes, name, True)[0] for name in paths]
    for connection in store_connections + connections:
        connection.recv()
    for _ in range(SIGNAL_COUNT):
        time.sleep(1)
        if not IS_CONTROL:
            os.kill(supervisor_id, signal.SIGHUP)
    for connection in connections:
        connection.send("stop")
    duration = max(connection.recv() for connection in connections)
    return duration < MAX_DURATION, f"the longest ftruncate: expected: under {MAX_DURATION} s; actual: {duration:.1f} s"


run_test(check_durations)
