"""Without a fault, `sendfile` does not fail.

Steps, for each of 12 files: processes on mount 0 repeat an extending fallocate and sendfile. Mount 1 repeats a truncate (--control: fstat).
Expected: no sendfile call fails.
"""

import errno
import os
import random
import time

from clients_support import start_process
from mount_support import IS_CONTROL, run_test

FILE_COUNT, DURATION, SIZES = 12, 15, range(4200, 14000)
OPERATIONS = ["allocate", "sendfile", "sendfile", "truncate"]


def collect_errors(_connection, path, operation, deadline):
    descriptor = os.open(path, os.O_RDONLY if operation == "sendfile" else os.O_RDWR)
    output, error_names = os.memfd_create("output"), set()
    function = {
        "allocate": lambda: os.posix_fallocate(descriptor, random.choice(SIZES), 100),
        "sendfile": lambda: os.sendfile(output, descriptor, random.choice([0, 4096, 8192]), 1 << 20),
        "truncate": lambda: os.fstat(descriptor) if IS_CONTROL else os.ftruncate(descriptor, random.choice(SIZES)),
    }[operation]
    while time.monotonic() < deadline:
        try:
            function()
        except OSError as error:
            error_names.add(errno.errorcode[error.errno])
        os.lseek(output, 0, os.SEEK_SET)
        time.sleep(random.uniform(0, 0.006))
    return error_names if operation == "sendfile" else set()


def check_errors(cluster):
    cluster.start_cluster("--servers", "3", "--mounts", "2")
    os.chmod(cluster.directory, 0o755)
    deadline, connections = time.monotonic() + DURATION, []
    for index in range(FILE_COUNT):
        with open(f"{cluster.mounts[1]}/{index}", "wb") as file:
            file.write(b"o" * 6000)
            os.fchmod(file.fileno(), 0o666)
        for operation in OPERATIONS:
            path = f"{cluster.mounts[operation == 'truncate']}/{index}"
            connections.append(start_process(collect_errors, path, operation, deadline)[0])
    error_names = sorted({name for connection in connections for name in connection.recv()})
    return not error_names, f"errors of sendfile: expected: []; actual: {error_names}"


run_test(check_errors)
