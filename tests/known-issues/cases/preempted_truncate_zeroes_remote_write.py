"""Promises B1, B2, F3: an ftruncate that only extends a file erases no fsynced write.

Steps: on mount 0, one process keeps storing to the start of the last page of a mapping, and another extends the file by 64 bytes at a time with ftruncate
(--control: with posix_fallocate). On mount 1, a process reads the size with fstat, overwrites the last 16 bytes, and calls fsync.
The extending process has the nice value 19, and shares its CPU with two busy processes. No fault is injected.
Expected: the file has every record.
"""

import ctypes
import mmap
import os
import time
from pathlib import Path

from clients_support import start_process
from mount_support import IS_CONTROL, MIB, run_test

STEP_SIZE, RECORD, DURATION = 64, b"r" * 16, 30
LIBC = ctypes.CDLL(None, use_errno=True)
LIBC.mmap.restype = ctypes.c_void_p
returned_size = memoryview(mmap.mmap(-1, 8)).cast("q")


def store_counter(connection, path):
    descriptor = os.open(path, os.O_RDWR)
    address = LIBC.mmap(None, ctypes.c_size_t(64 * MIB), mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))
    while not connection.poll():
        ctypes.memmove(address + (returned_size[0] - 1) // mmap.PAGESIZE * mmap.PAGESIZE, time.monotonic_ns().to_bytes(8, "little"), 8)
        time.sleep(0.0005)
    os.fsync(descriptor)


def occupy_cpu(connection, _path):
    os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
    while not connection.poll():
        sum(range(10000))


def extend_file(connection, path):
    os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
    os.nice(19)
    descriptor = os.open(path, os.O_RDWR)
    while not connection.poll():
        if IS_CONTROL:
            os.posix_fallocate(descriptor, returned_size[0], STEP_SIZE)
        else:
            os.ftruncate(descriptor, returned_size[0] + STEP_SIZE)
        returned_size[0] += STEP_SIZE


def write_records(_connection, path):
    descriptor, offsets, deadline = os.open(path, os.O_RDWR), set(), time.monotonic() + DURATION
    while time.monotonic() < deadline:
        if (offset := os.fstat(descriptor).st_size - len(RECORD)) not in offsets:
            assert os.pwrite(descriptor, RECORD, offset) == len(RECORD)
            os.fsync(descriptor)
            offsets.add(offset)
    return offsets


def check_records(cluster):
    cluster.start_cluster("--mounts", "2")
    paths = [Path(mount, "file") for mount in cluster.mounts[:2]]
    paths[0].write_bytes(bytes(STEP_SIZE))
    returned_size[0] = STEP_SIZE
    connections = [start_process(function, paths[0], user_id=0)[0] for function in (store_counter, occupy_cpu, occupy_cpu, extend_file)]
    offsets = start_process(write_records, paths[1], user_id=0)[0].recv()
    for connection in connections:
        connection.send("stop")
        connection.recv()
    data = paths[1].read_bytes()
    records = [data[offset:offset + len(RECORD)] for offset in offsets]
    wrong_count, zero_count = len(records) - records.count(RECORD), records.count(bytes(len(RECORD)))
    return wrong_count == 0, f"fsynced records with wrong content: expected: 0; actual: {wrong_count} of {len(records)}, of which {zero_count} are zeros"


run_test(check_records, timeout=100)
