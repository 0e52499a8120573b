"""A punch in an empty file keeps a set-user-ID bit that the file got after its open.

Steps: an ordinary user creates a file. Twice, another mount sets the mode 4755, and the user punches 10 bytes (--control: writes them).
Expected: the mode is 755.
"""

import ctypes
import os
import stat

from clients_support import start_process
from mount_support import IS_CONTROL, run_test

PUNCH_MODE = 3  # FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE


def punch_file(connection, path, remote_path):
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    for _ in range(2):
        os.chmod(remote_path, 0o4755)
        if IS_CONTROL:
            os.pwrite(descriptor, bytes(10), 0)
        else:
            assert ctypes.CDLL(None).fallocate(descriptor, PUNCH_MODE, ctypes.c_long(0), ctypes.c_long(10)) == 0
    connection.send(stat.S_IMODE(os.stat(remote_path).st_mode))


def check_mode(cluster):
    cluster.start_cluster("--servers", "3", "--mounts", "2")
    os.chmod(cluster.mounts[0], 0o777)
    mode = start_process(punch_file, f"{cluster.mounts[0]}/file", f"{cluster.mounts[1]}/file")[0].recv()
    return mode == 0o755, f"the mode: expected: 755; actual: {mode:o}"


run_test(check_mode)
