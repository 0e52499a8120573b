"""Without a metadata majority, I/O to open files' existing objects continues.

Steps: three processes open one file each and read it. Two of three metadata replicas are killed. The mount's link is cut for 5 s
(--control: it is not). Each process then reads again, with pread, sendfile or a mapping. Expected: all return within 20 s.
"""

import contextlib
import mmap
import os
import time

from clients_support import drop_mount_packets, start_filtered_mount, start_process
from mount_support import IS_CONTROL, run_test

FILE_SIZE = 1 << 20
READ_FUNCTIONS = {
    "pread": lambda descriptor: os.pread(descriptor, 100, 0),
    "sendfile": lambda descriptor: os.sendfile(os.memfd_create("output"), descriptor, 0, 100),
    "mapping": lambda mapping: mapping[:100],
}


def read_twice(connection, path, method):
    source = os.open(path, os.O_RDONLY)
    if method == "mapping":
        source = mmap.mmap(source, FILE_SIZE, prot=mmap.PROT_READ)
    READ_FUNCTIONS[method](source)
    connection.send("opened")
    connection.recv()
    READ_FUNCTIONS[method](source)
    return "ok"


def check_reads(cluster):
    cluster.start_cluster("--servers", "3", "--mounts", "1")
    mount_point, connections = start_filtered_mount(cluster), {}
    for method in READ_FUNCTIONS:
        with open(f"{cluster.mounts[0]}/{method}", "wb") as file:
            file.write(b"o" * FILE_SIZE)
        connections[method] = start_process(read_twice, f"{mount_point}/{method}", method)[0]
        connections[method].recv()
    cluster.run_command("cluster", "kill", "meta-0", "meta-1").check_returncode()
    time.sleep(3)
    with contextlib.nullcontext() if IS_CONTROL else drop_mount_packets():
        time.sleep(5)
    for connection in connections.values():
        connection.send("read")
    deadline = time.monotonic() + 20
    results = {
        method: connection.recv() if connection.poll(max(0, deadline - time.monotonic())) else "timeout"
        for method, connection in connections.items()
    }
    return set(results.values()) == {"ok"}, f"expected: each read returns within 20 s; actual: {results}"


run_test(check_reads, timeout=90)
