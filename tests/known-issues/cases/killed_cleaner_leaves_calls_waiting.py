"""Once a mount's supervisor is killed, every call fails with ENOTCONN.

Steps: the supervisor and the worker are stopped, and a process then reads a page through a mapping. The cleaner begins to drop the pages,
and waits for that read. All three processes (--control: not the cleaner) are killed. Expected: the read fails within 15 s.
"""

import mmap
import os
import signal
import time

from clients_support import start_mount, start_process, wait_until
from mount_support import IS_CONTROL, MIB, find_child_id, run_test


def read_pages(connection, path):
    mapping = mmap.mmap(os.open(path, os.O_RDONLY), 0, prot=mmap.PROT_READ)
    mapping.madvise(mmap.MADV_RANDOM)
    connection.send(mapping[0])
    connection.recv()
    return mapping[-1]


def check_read(cluster):
    cluster.start_cluster()
    mount, supervisor_id = start_mount(cluster, "compute")
    with open(f"{mount}/file", "wb") as file:
        file.write(bytes(MIB))
    connection, reader_id = start_process(read_pages, f"{mount}/file")
    connection.recv()
    worker_id, cleaner_id = (find_child_id(supervisor_id, name) for name in ("stripefs-worker", "stripefs-cleane"))
    for process_id in (supervisor_id, worker_id):
        os.kill(process_id, signal.SIGSTOP)
    time.sleep(0.2)
    connection.send("read")
    time.sleep(5)
    for process_id in (cleaner_id, supervisor_id, worker_id)[IS_CONTROL:]:
        os.kill(process_id, signal.SIGKILL)
    try:
        wait_until(lambda: os.waitpid(reader_id, os.WNOHANG)[0], 15)
    except TimeoutError:
        return False, "expected: a failed read; actual: it waits after 15 s"
    return True, "the read has failed"


run_test(check_read, timeout=60)
