"""A read that starts after a truncate and an append have returned sees no bytes after the end of the file.

Steps, for 16 logs of 6,000 bytes that a mount has open with O_APPEND: its link is cut for 5 s (--control: it is not), and another mount
truncates them to 100 bytes. The link returns. Once an append of 50 bytes has returned, the same process copies the log with sendfile.
Expected: 150 bytes.
"""

import contextlib
import os
import time
from collections import Counter

from clients_support import (
    USER_ID,
    drop_mount_packets,
    start_filtered_mount,
    start_process,
)
from mount_support import IS_CONTROL, run_test

FILE_COUNT, OLD_SIZE, NEW_SIZE, RECORD_SIZE = 16, 6000, 100, 50


def append_and_copy(connection, path):
    writer, reader = os.open(path, os.O_WRONLY | os.O_APPEND), os.open(path, os.O_RDONLY)
    connection.send("opened")
    connection.recv()
    os.write(writer, b"a" * RECORD_SIZE)
    output = os.memfd_create("output")
    data = os.pread(output, os.sendfile(output, reader, 0, 2 * OLD_SIZE), 0)
    return len(data), data.count(0)


def check_copies(cluster):
    cluster.start_cluster("--servers", "3", "--mounts", "1")
    mount_point = start_filtered_mount(cluster)
    paths, connections = [f"{cluster.mounts[0]}/{index}" for index in range(FILE_COUNT)], []
    for index, path in enumerate(paths):
        with open(path, "wb") as file:
            file.write(b"o" * OLD_SIZE)
        os.chown(path, USER_ID, USER_ID)
        connections.append(start_process(append_and_copy, f"{mount_point}/{index}")[0])
    for connection in connections:
        connection.recv()
    with contextlib.nullcontext() if IS_CONTROL else drop_mount_packets():
        time.sleep(5)
        for path in paths:
            os.truncate(path, NEW_SIZE)
    for connection in connections:
        connection.send("append")
    actual, expected = dict(Counter(connection.recv() for connection in connections)), {(NEW_SIZE + RECORD_SIZE, 0): FILE_COUNT}
    return actual == expected, f"files by (bytes, zeros) of sendfile: expected: {expected}; actual: {actual}"


run_test(check_copies, timeout=90)
