"""A user's fallocate clears set-ID bits that another mount has set.

Steps, for 20 files: a user creates a file and writes to it. Another mount sets the mode 6755, and the user calls fallocate with
FALLOC_FL_KEEP_SIZE (--control: without it). Expected: the mode is 755.
"""

import ctypes
import os
from collections import Counter

from clients_support import start_process
from joined_cluster import IS_CONTROL, Cluster, finish_test

KEEP_SIZE = 1
FILE_COUNT = 20


def allocate_files(_connection, local, remote):
    modes = Counter()
    for index in range(FILE_COUNT):
        descriptor = os.open(f"{local}/{index}", os.O_RDWR | os.O_CREAT)
        os.write(descriptor, b"code")
        os.chmod(f"{remote}/{index}", 0o6755)
        assert ctypes.CDLL(None).fallocate(descriptor, 0 if IS_CONTROL else KEEP_SIZE, ctypes.c_long(0), ctypes.c_long(10)) == 0
        modes[oct(os.stat(f"{remote}/{index}").st_mode & 0o7777)] += 1
    return dict(modes)


cluster = Cluster(timeout=60)
actual = start_process(allocate_files, cluster.mount, cluster.add_client("c1"))[0].recv()
finish_test(actual == {"0o755": FILE_COUNT}, {"0o755": FILE_COUNT}, actual)
