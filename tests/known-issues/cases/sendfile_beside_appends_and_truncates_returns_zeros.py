"""`sendfile` returns only bytes that were written.

Steps, for each of 6 files: processes on mount 0 repeat appends without a zero, and sendfile. Mount 1 repeats a truncate to one page
(--control: fstat). Expected: no copy has a zero.
"""

import os
import random
import time

from clients_support import start_process
from mount_support import IS_CONTROL, MIB, run_test

FILE_COUNT, DURATION, TRUNCATED_SIZE = 6, 15, 4096
OPERATIONS = ["append", "sendfile", "sendfile", "truncate"]


def has_zeros(descriptor, output):
    os.lseek(output, 0, os.SEEK_SET)
    return 0 in os.pread(output, os.sendfile(output, descriptor, 0, MIB), 0)


def count_wrong_copies(_connection, path, operation, deadline):
    descriptor = os.open(path, os.O_RDWR | (os.O_APPEND if operation == "append" else 0))
    output, wrong_count = os.memfd_create("output"), 0
    while time.monotonic() < deadline:
        if operation == "sendfile":
            wrong_count += has_zeros(descriptor, output)
        elif operation == "append":
            os.write(descriptor, b"a" * random.randrange(1, 3000))
        elif IS_CONTROL:
            os.fstat(descriptor)
        else:
            os.ftruncate(descriptor, TRUNCATED_SIZE)
        time.sleep(random.uniform(0, 0.01))
    return wrong_count


def check_copies(cluster):
    cluster.start_cluster("--servers", "3", "--mounts", "2")
    os.chmod(cluster.directory, 0o755)
    deadline, connections = time.monotonic() + DURATION, []
    for index in range(FILE_COUNT):
        with open(f"{cluster.mounts[1]}/{index}", "wb") as file:
            file.write(b"o" * 6000)
            os.fchmod(file.fileno(), 0o666)
        for operation in OPERATIONS:
            path = f"{cluster.mounts[operation == 'truncate']}/{index}"
            connections.append(start_process(count_wrong_copies, path, operation, deadline)[0])
    wrong_count = sum(connection.recv() for connection in connections)
    return wrong_count == 0, f"copies with zeros: expected: 0; actual: {wrong_count}"


run_test(check_copies)
