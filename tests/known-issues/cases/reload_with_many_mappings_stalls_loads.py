"""Loads continue after the reload of a mount with many mapped files.

Steps: c0 maps 20,000 files, and gets one SIGHUP (--control: none). Then 40 threads load one byte of each file in turn, for 25 s or until a load stalls.
Expected: each load takes under 5 s.
"""

import ctypes
import functools
import mmap
import os
import resource
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from network_cluster import IS_CONTROL, NetworkCluster, Probe, run_in_namespaces
from stall_support import STALL_LIMIT_SECONDS

FILE_COUNT, DIRECTORY_COUNT, THREAD_COUNT, DURATION_SECONDS = 20_000, 37, 40, 25
LIBC = ctypes.CDLL(None)
LIBC.mmap.argtypes, LIBC.mmap.restype = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long], ctypes.c_void_p


def load_next_byte(addresses):
    buffer = ctypes.create_string_buffer(1)
    ctypes.memmove(buffer, next(addresses), 1)  # Unlike string_at, it releases the interpreter's lock.
    assert buffer.raw == b"a"


def run_test():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cluster, executor = NetworkCluster(server_count=3, mount_count=2), ThreadPoolExecutor(THREAD_COUNT)

    def create_file(index):
        with open(f"{cluster.mounts[1]}/{index % DIRECTORY_COUNT}/{index}", "wb") as file:
            file.write(b"a" * mmap.PAGESIZE)

    def map_file(index):
        descriptor = os.open(f"{cluster.mounts[0]}/{index % DIRECTORY_COUNT}/{index}", os.O_RDONLY)
        address = LIBC.mmap(0, mmap.PAGESIZE, mmap.PROT_READ, mmap.MAP_SHARED, descriptor, 0)
        os.close(descriptor)
        load_next_byte(iter([address]))
        return address

    for index in range(DIRECTORY_COUNT):
        os.mkdir(f"{cluster.mounts[1]}/{index}")
    list(executor.map(create_file, range(FILE_COUNT)))
    time.sleep(6)  # By then the files are sealed.
    addresses = list(executor.map(map_file, range(FILE_COUNT)))
    if not IS_CONTROL:
        cluster.processes["c0"].send_signal(signal.SIGHUP)
    time.sleep(2)
    probes = [Probe(functools.partial(load_next_byte, iter(addresses[index::THREAD_COUNT] * 100)), interval=0.001) for index in range(THREAD_COUNT)]
    deadline, duration = time.monotonic() + DURATION_SECONDS, 0
    while duration < STALL_LIMIT_SECONDS and time.monotonic() < deadline:
        time.sleep(0.2)
        duration = max(probe.get_longest_seconds() for probe in probes)
    assert not any(probe.get_errors() for probe in probes)
    print(f"expected: each load takes under {STALL_LIMIT_SECONDS} s; actual: the longest took {duration:.1f} s")
    return int(duration >= STALL_LIMIT_SECONDS)


run_in_namespaces(run_test, timeout=300)
