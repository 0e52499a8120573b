"""A server with a thread that waits uninterruptibly for one target's file system can be restarted with its other target.

Steps: cover one of a stopped server's two targets with a FUSE mount that reads each request and answers none. Start the server, kill it, and start it again.
Expected: the second start succeeds. --control leaves the requests unread, so that SIGKILL ends their wait.
"""

import contextlib
import ctypes
import os
import signal
import struct
import threading
import time

from mount_support import IS_CONTROL, MIB, run_test

FUSE_VERSION = (7, 22)


def read_requests(descriptor):
    (request_id,) = struct.unpack_from("<Q", os.read(descriptor, MIB), 8)
    init_reply = struct.pack("<IIIIHHI", *FUSE_VERSION, 0, 0, 0, 0, 4096)
    os.write(descriptor, struct.pack("<IiQ", 16 + len(init_reply), 0, request_id) + init_reply)
    with contextlib.suppress(OSError):
        while not IS_CONTROL:
            os.read(descriptor, MIB)


def check_restart(cluster):
    os.environ["STRIPEFS_TARGET_TIMEOUT_SECONDS"] = "2"
    cluster.start_cluster("--servers", 3, "--targets", 2)
    cluster.run_checked("cluster", "stop", "storage-0")
    descriptor, target_path = os.open("/dev/fuse", os.O_RDWR), f"{cluster.directory}/nodes/storage-0/data/0"
    options = f"fd={descriptor},rootmode=40000,user_id=0,group_id=0"
    assert ctypes.CDLL(None).mount(b"hung", target_path.encode(), b"fuse", 0, options.encode()) == 0, f"cannot cover {target_path}"
    threading.Thread(target=read_requests, args=(descriptor,), daemon=True).start()
    try:
        cluster.run_checked("cluster", "start", "storage-0")
        process_id = cluster.get_process_ids("storage-0")["storage-0"]
        os.kill(process_id, signal.SIGKILL)
        time.sleep(2)
        cluster.run_command("cluster", "start", "storage-0", timeout=20)
        has_new_process = cluster.get_process_ids("storage-0").get("storage-0", process_id) != process_id
    finally:
        ctypes.CDLL(None).umount2(target_path.encode(), 1)
    return has_new_process, f"expected: storage-0 has a new process; actual: has_new_process={has_new_process}"


run_test(check_restart)
