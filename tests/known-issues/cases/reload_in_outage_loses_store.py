"""A synced store to another mount's extension is kept after a reload during an outage.

Steps: c1 extends 32 files. After each write has returned, c0 stores to its last byte through a mapping, and calls msync. c0 has 10 ms
of delay, and is repeatedly reloaded with SIGHUP and then cut off for 3.8 s. --control omits the reloads.
Expected: each synced store is kept.
"""

import ctypes
import mmap
import multiprocessing
import os
import random
import signal
import time

from network_cluster import IS_CONTROL, NetworkCluster, run_in_namespaces

DURATION_SECONDS, FILE_COUNT, RECORD_SIZE, MS_SYNC = 40, 32, 8, 4
# The module `mmap` refuses a length past the end of the file.
LIBC = ctypes.CDLL(None)
LIBC.mmap.restype, LIBC.mmap.argtypes = ctypes.c_void_p, [ctypes.c_long] * 2 + [ctypes.c_int] * 3 + [ctypes.c_long]
LIBC.msync.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int]


def run_test():
    cluster = NetworkCluster(server_count=3, mount_count=2)
    deadline, loss_event = time.monotonic() + DURATION_SECONDS, multiprocessing.Event()

    def is_running():
        return time.monotonic() < deadline and not loss_event.is_set()

    def load_repeatedly(address):
        while is_running():
            ctypes.string_at(address, 1)
            time.sleep(0.001)

    def check_file(name):
        local, remote = (os.open(f"{mount}/{name}", os.O_RDWR | os.O_CREAT) for mount in cluster.mounts)
        size = os.pwrite(remote, b"y" * RECORD_SIZE, 0)
        address = LIBC.mmap(0, mmap.PAGESIZE, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, local, 0)
        multiprocessing.Process(target=load_repeatedly, args=(address,)).start()
        while is_running() and size < mmap.PAGESIZE - RECORD_SIZE:
            size += os.pwrite(remote, b"y" * RECORD_SIZE, size)
            ctypes.memset(address + size - 1, ord("s"), 1)
            if LIBC.msync(address, mmap.PAGESIZE, MS_SYNC) == 0 and os.pread(remote, 1, size - 1) != b"s":
                loss_event.set()

    with cluster.delay_link("c0", 10):
        processes = [multiprocessing.Process(target=check_file, args=(f"file{index}",)) for index in range(FILE_COUNT)]
        for process in processes:
            process.start()
        time.sleep(2)
        while is_running():
            if not IS_CONTROL:
                cluster.processes["c0"].send_signal(signal.SIGHUP)
            with cluster.filter_packets("c0"):
                time.sleep(3.8)
            time.sleep(random.uniform(1.2, 2))
        for process in processes:
            process.join()
    # A store can also get SIGBUS, which is another known issue.
    exit_codes = {process.exitcode for process in processes}
    assert loss_event.is_set() or exit_codes <= {0, -signal.SIGBUS}, f"a call has failed: exit_codes={exit_codes}"
    print(f"expected: each synced store is kept; actual: is_lost={loss_event.is_set()}")
    return int(loss_event.is_set())


run_in_namespaces(run_test, timeout=150)
