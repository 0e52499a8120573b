"""A store to another mount's extension succeeds while a thread of this mount gets no CPU inside fchmod.

Steps: a real-time process occupies the CPU of a process that waits for the reply to its fchmod on c0, for 5 s. The link has 20 ms of
delay, so that this starts before the reply. c1 extends the file, and then a process stores to the new part through a mapping on c0.
--control preempts fstat instead. Expected: the store succeeds.
"""

import ctypes
import mmap
import multiprocessing
import os
import signal
import time
from pathlib import Path

from network_cluster import IS_CONTROL, NetworkCluster, run_in_namespaces

OLD_SIZE, STORE_OFFSET, NEW_SIZE, PREEMPTION_SECONDS = 1000, 8192, 16384, 5
LIBC = ctypes.CDLL(None)
LIBC.mmap.argtypes, LIBC.mmap.restype = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long], ctypes.c_void_p


def start_process(function):
    process = multiprocessing.Process(target=function)
    process.start()
    return process


def run_test():
    *other_cpus, busy_cpu = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, other_cpus)
    cluster = NetworkCluster(server_count=3, mount_count=2)

    def set_priority(priority):
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(priority))
        os.sched_setaffinity(0, {busy_cpu})

    def run_preempted_call():
        set_priority(1)
        os.fstat(local) if IS_CONTROL else os.fchmod(local, 0o640)

    def occupy_cpu():
        set_priority(2)
        deadline = time.monotonic() + PREEMPTION_SECONDS
        while time.monotonic() < deadline:
            pass

    with cluster.delay_link("c0", 20):
        local, remote = (os.open(f"{mount}/file", os.O_RDWR | os.O_CREAT) for mount in cluster.mounts)
        os.pwrite(remote, b"x" * OLD_SIZE, 0)
        address = LIBC.mmap(0, NEW_SIZE, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, local, 0)
        ctypes.string_at(address, 1)
        caller = start_process(run_preempted_call)
        names = ("fuse_do_getattr" if IS_CONTROL else "fuse_do_setattr", "request_wait_answer")
        while caller.is_alive() and not all(name in Path(f"/proc/{caller.pid}/stack").read_text() for name in names):
            time.sleep(0.001)
        occupier = start_process(occupy_cpu)
        time.sleep(0.3)
        os.pwrite(remote, b"y", NEW_SIZE - 1)
        storer = start_process(lambda: ctypes.memset(address + STORE_OFFSET, ord("s"), 100))
        for process in (caller, occupier, storer):
            process.join()
    assert (caller.exitcode, occupier.exitcode) == (0, 0) and storer.exitcode <= 0
    print(f"expected: the store succeeds; actual: {signal.Signals(-storer.exitcode).name if storer.exitcode else 'success'}")
    return int(storer.exitcode != 0)


run_in_namespaces(run_test, timeout=60)
