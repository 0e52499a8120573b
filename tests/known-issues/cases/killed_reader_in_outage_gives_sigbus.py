"""A store inside a growing file gets SIGBUS after an outage in which another reader of the file was killed.

Steps, for 12 files: one mount extends the file. On another, a process stores to the last byte whose write has returned. That mount's
link is cut for about 4 s, up to 14 times. In each cut, another process there loads the first byte (--control: does not) and is killed.
Expected: no process gets SIGBUS.
"""

import contextlib
import ctypes
import mmap
import os
import random
import signal
import time

from clients_support import (
    USER_ID,
    drop_mount_packets,
    map_file,
    start_filtered_mount,
    start_process,
)
from mount_support import IS_CONTROL, MIB, run_test

FILE_COUNT, OUTAGE_COUNT, STEP_SIZE, MAPPING_SIZE = 12, 14, 256, 1024 * MIB
RETURNED_SIZES = memoryview(mmap.mmap(-1, 8 * FILE_COUNT)).cast("q")


def extend_file(_connection, path, index):
    descriptor = os.open(path, os.O_WRONLY)
    # The final unmount aborts this loop.
    with contextlib.suppress(ConnectionAbortedError):
        while RETURNED_SIZES[index] < MAPPING_SIZE:
            os.pwrite(descriptor, b"w", RETURNED_SIZES[index] + STEP_SIZE - 1)
            RETURNED_SIZES[index] += STEP_SIZE


def store_to_end(_connection, path, index):
    address = map_file(os.open(path, os.O_RDWR), MAPPING_SIZE)
    while True:
        ctypes.memset(address + RETURNED_SIZES[index] - 1, 1, 1)
        time.sleep(0.003)


def load_header(connection, path):
    mapping = mmap.mmap(os.open(path, os.O_RDONLY), mmap.PAGESIZE, prot=mmap.PROT_READ)
    mapping.madvise(mmap.MADV_RANDOM)
    connection.send("mapped")
    connection.recv()
    if not IS_CONTROL:
        mapping.read_byte()
    signal.pause()


def check_stores(cluster):
    cluster.start_cluster("--mounts", "1")
    mount_point = start_filtered_mount(cluster)
    remote_paths, paths = ([f"{mount}/{index}" for index in range(FILE_COUNT)] for mount in (cluster.mounts[0], mount_point))
    for index, path in enumerate(remote_paths):
        with open(path, "wb") as file:
            file.write(bytes(STEP_SIZE))
            RETURNED_SIZES[index] = file.truncate(64 * MIB)
        os.chown(path, USER_ID, USER_ID)
    reader_groups = [[start_process(load_header, path) for path in paths] for _ in range(OUTAGE_COUNT)]
    assert all(connection.recv() for readers in reader_groups for connection, _ in readers)
    for index, path in enumerate(remote_paths):
        start_process(extend_file, path, index)
    mapper_ids = [start_process(store_to_end, path, index)[1] for index, path in enumerate(paths)]
    time.sleep(1)
    for readers in reader_groups:
        with drop_mount_packets():
            time.sleep(3.3)
            for connection, _ in readers:
                connection.send("load")
            time.sleep(0.1)
            for _, process_id in readers:
                os.kill(process_id, signal.SIGKILL)
            time.sleep(random.uniform(0.3, 1.3))
        time.sleep(random.uniform(0.1, 0.9))
        results = [os.waitpid(process_id, os.WNOHANG) for process_id in mapper_ids]
        if exit_codes := {os.waitstatus_to_exitcode(status) for process_id, status in results if process_id}:
            return False, f"expected: no process ends; actual: {'SIGBUS' if exit_codes == {-signal.SIGBUS} else exit_codes}"
    return True, "expected: no process ends; actual: none has ended"


run_test(check_stores)
