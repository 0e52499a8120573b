"""`--rate` limits a user's asynchronous writes across a reload of the mount.

Steps: a user with a limit of 4 MiB/s submits 24 AIO writes of 16 MiB. After 2 s the mount gets a SIGHUP (--control: none).
Expected: at most 96 MiB are stored after 8 s.
"""

import ctypes
import mmap
import os
import signal
import struct
import threading
import time

from clients_support import USER_ID, start_process
from mount_support import IS_CONTROL, MIB, run_test
from page_support import AIO
from user_support import start_shared_cluster

WRITE_COUNT, WRITE_SIZE = 24, 16 * MIB
IOCB_CMD_PWRITE = 1


def submit_writes(connection, path):
    descriptor, buffer, context = os.open(path, os.O_WRONLY | os.O_DIRECT), mmap.mmap(-1, WRITE_SIZE), ctypes.c_void_p()
    buffer.write(b"A" * WRITE_SIZE)
    address = ctypes.addressof(ctypes.c_char.from_buffer(buffer))
    assert AIO.io_setup(WRITE_COUNT, ctypes.byref(context)) == 0
    os.pwrite(descriptor, b"A", 0)
    time.sleep(3)  # A limit takes effect within 2 s.
    connection.send(None)
    for offset in range(0, WRITE_COUNT * WRITE_SIZE, WRITE_SIZE):
        request = ctypes.create_string_buffer(struct.pack("16xH2xIQQq16x", IOCB_CMD_PWRITE, descriptor, address, WRITE_SIZE, offset))
        assert AIO.io_submit(context, ctypes.c_long(1), ctypes.byref(ctypes.pointer(request))) == 1
    threading.Event().wait()


def check_rate_limit(cluster):
    start_shared_cluster(cluster, "--servers", 3)
    cluster.run_checked("job", "limit", "--user", USER_ID, "--rate", "4M")
    paths, supervisor_ids = [f"{mount}/output" for mount in cluster.mounts[:2]], cluster.get_process_ids("mount")
    with open(paths[0], "wb") as file:
        file.truncate(WRITE_COUNT * WRITE_SIZE)
    os.chmod(paths[0], 0o666)
    start_process(submit_writes, paths[0])[0].recv()
    time.sleep(2)
    if not IS_CONTROL:
        os.kill(supervisor_ids[min(supervisor_ids)], signal.SIGHUP)
    time.sleep(6)
    stored_mib = os.stat(paths[1]).st_blocks * 512 // MIB
    return stored_mib <= 96, f"stored after 8 s: expected: at most 96 MiB; actual: {stored_mib} MiB"


run_test(check_rate_limit)
