"""Stores of a process that has unmapped and closed the file survive syncfs and a clean umount.

Steps: a process opens a file, maps it, closes the descriptor, and stores 8 integers in every second page. The mount is reloaded with SIGHUP (--control:
it is not). 0.5 s later the process calls munmap and exits. Then `sync -f` and `umount` run.
Expected: another mount reads every stored byte.
"""

import ctypes
import mmap
import os
import signal
import subprocess
import time

from mount_support import IS_CONTROL, MIB, log_message, run_test

FILE_SIZE = 64 * MIB
STRIDE = 8192
libc = ctypes.CDLL(None, use_errno=True)
libc.mmap.restype = ctypes.c_void_p


def check_stores(cluster):
    cluster.start_cluster("--mounts", "2")
    supervisor_id = cluster.get_process_ids()["mount-0"]
    if (child_id := os.fork()) == 0:
        descriptor = os.open(f"{cluster.mounts[0]}/file", os.O_RDWR | os.O_CREAT)
        os.ftruncate(descriptor, FILE_SIZE)
        address = libc.mmap(
            None, ctypes.c_size_t(FILE_SIZE), mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, ctypes.c_long(0)
        )
        os.close(descriptor)
        for offset in range(0, FILE_SIZE, STRIDE):
            ctypes.memmove(address + offset, b"\1\0\0\0" * 8, 32)
        if not IS_CONTROL:
            os.kill(supervisor_id, signal.SIGHUP)
        time.sleep(0.5)
        os._exit(libc.munmap(ctypes.c_void_p(address), ctypes.c_size_t(FILE_SIZE)))
    assert os.waitpid(child_id, 0)[1] == 0
    log_message("the writer has exited")
    subprocess.run(["sync", "-f", cluster.mounts[0]], check=True)
    subprocess.run(["umount", cluster.mounts[0]], check=True)
    log_message("umount has returned")
    time.sleep(12)
    with open(f"{cluster.mounts[1]}/file", "rb") as file:
        values = file.read()[::STRIDE]
    return 0 not in values, f"pages lost after munmap, exit, syncfs and umount: expected: 0; actual: {values.count(0)} of {len(values)}"


run_test(check_stores, timeout=90)
