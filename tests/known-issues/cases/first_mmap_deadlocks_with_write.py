"""A thread's long write and another thread's first shared mmap of that file wait for each other inside the kernel.

Steps: with the storage servers paused, one thread overwrites 30 MiB from a buffer whose pages were never touched (--control: they are
resident), and another thread maps the file. The servers resume. Expected: both calls return.
"""

import mmap
import os
import signal
import threading
from pathlib import Path

from clients_support import map_file, wait_until
from network_cluster import IS_CONTROL, NetworkCluster, run_in_namespaces

LENGTH = 30 << 20


def has_stack_frame(process_id, function_name):
    return any(function_name in path.read_text() for path in Path(f"/proc/{process_id}/task").glob("*/stack"))


def write_and_map(descriptor):
    buffer = mmap.mmap(-1, LENGTH, mmap.MAP_PRIVATE | (mmap.MAP_POPULATE if IS_CONTROL else 0))
    writer = threading.Thread(target=os.pwrite, args=(descriptor, buffer, 0))
    writer.start()
    wait_until(lambda: has_stack_frame(os.getpid(), "request_wait_answer"))
    map_file(descriptor, mmap.PAGESIZE)
    writer.join()
    os._exit(0)


def run_test():
    cluster = NetworkCluster(server_count=3, mount_count=1)
    os.mkdir(f"{cluster.mounts[0]}/d")
    Path(path := f"{cluster.mounts[0]}/d/file").write_bytes(bytes(LENGTH + 1))
    servers = [cluster.processes[node] for node in cluster.servers]
    if (child_id := os.fork()) == 0:
        descriptor = os.open(path, os.O_RDWR)
        for process in servers:
            os.kill(process.pid, signal.SIGSTOP)
        write_and_map(descriptor)
    wait_until(lambda: has_stack_frame(child_id, "fuse_file_mmap"), 60)
    for process in servers:
        os.kill(process.pid, signal.SIGCONT)
    try:
        wait_until(lambda: os.waitpid(child_id, os.WNOHANG)[0] != 0, 15)
    except TimeoutError:
        wait_until(lambda: has_stack_frame(child_id, "gup"))
        os.kill(child_id, signal.SIGKILL)
        print("expected: both calls return; actual: the write waits for its buffer's pages")
        return 1
    print("expected: both calls return; actual: they return")
    return 0


run_in_namespaces(run_test)
