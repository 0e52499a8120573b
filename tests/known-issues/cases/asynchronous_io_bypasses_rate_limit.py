"""A transfer waits for its job's limit only after it has taken effect, so asynchronous writes are not limited.

Steps: one thread with a limit of 4 MiB/s submits 24 writes of 16 MiB with Linux AIO.
Expected: after 8 s, at most 96 MiB are stored, which allows for four free calls. --control uses `pwrite`.
"""

import ctypes
import mmap
import os
import struct
import time

from clients_support import USER_ID
from mount_support import IS_CONTROL, MIB, run_test
from page_support import AIO
from user_support import create_shared_file, start_as_user, start_shared_cluster

WRITE_COUNT, WRITE_SIZE, PWRITE_OPCODE = 24, 16 * MIB, 1


def write_blocks(path):
    descriptor, buffer, context = os.open(path, os.O_WRONLY | os.O_DIRECT), mmap.mmap(-1, WRITE_SIZE), ctypes.c_void_p()
    buffer[:] = b"A" * WRITE_SIZE
    address = ctypes.addressof(ctypes.c_char.from_buffer(buffer))
    assert AIO.io_setup(WRITE_COUNT, ctypes.byref(context)) == 0
    os.pwrite(descriptor, b"A", 0)
    time.sleep(3)  # A limit takes effect within 2 s.
    for offset in range(0, WRITE_COUNT * WRITE_SIZE, WRITE_SIZE):
        if IS_CONTROL:
            os.pwrite(descriptor, buffer, offset)
        else:
            request = ctypes.create_string_buffer(struct.pack("16xH2xIQQq16x", PWRITE_OPCODE, descriptor, address, WRITE_SIZE, offset))
            assert AIO.io_submit(context, ctypes.c_long(1), ctypes.byref(ctypes.pointer(request))) == 1
    time.sleep(60)


def check_rate(cluster):
    start_shared_cluster(cluster, "--servers", 3)
    cluster.run_checked("job", "limit", "--user", USER_ID, "--rate", "4M")
    paths = create_shared_file(cluster, "output")
    os.truncate(paths[0], WRITE_COUNT * WRITE_SIZE)
    assert not start_as_user(USER_ID, write_blocks, paths[0]).poll(3 + 8), "the writer has failed"
    stored_mib = os.stat(paths[1]).st_blocks * 512 // MIB
    return stored_mib <= 96, f"stored after 8 s: expected: at most 96 MiB; actual: {stored_mib} MiB"


run_test(check_rate)
