"""Helpers for cases on the kernel's pages: stopped processes, and Linux AIO reads that are collected later."""

import contextlib
import ctypes
import json
import os
import signal
import struct
import threading

AIO = ctypes.CDLL("libaio.so")


def list_process_ids(cluster, name_prefix):
    """Return the processes of the nodes whose names start with `name_prefix`, followed by their children."""
    nodes = json.loads(cluster.run_command("cluster", "list", "--json").stdout)
    node_ids, child_ids = [node["pid"] for node in nodes if node["name"].startswith(name_prefix)], []
    for name in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError), open(f"/proc/{name}/stat") as file:
            if int(file.read().rsplit(")", 1)[1].split()[1]) in node_ids:
                child_ids.append(int(name))
    return node_ids + child_ids


@contextlib.contextmanager
def stop_processes(process_ids):
    for process_id in process_ids:
        os.kill(process_id, signal.SIGSTOP)
    try:
        yield
    finally:
        for process_id in reversed(process_ids):
            os.kill(process_id, signal.SIGCONT)


def run_with_timeout(function, timeout):
    """Return a list with the result of `function`, which is empty if that still runs after `timeout` seconds."""
    results = []
    thread = threading.Thread(target=lambda: results.append(function()), daemon=True)
    thread.start()
    thread.join(timeout)
    return list(results)


class AsynchronousReader:
    def __init__(self, queue_depth):
        self.context = ctypes.c_void_p()
        assert AIO.io_setup(queue_depth, ctypes.byref(self.context)) == 0

    def submit_read(self, descriptor, buffer):
        address = ctypes.addressof(ctypes.c_char.from_buffer(buffer))
        request = ctypes.create_string_buffer(struct.pack("20xIQQ24x", descriptor, address, len(buffer)))
        assert AIO.io_submit(self.context, ctypes.c_long(1), ctypes.byref(ctypes.pointer(request))) == 1

    def wait_for_result(self):
        event = (ctypes.c_long * 4)()
        assert AIO.io_getevents(self.context, ctypes.c_long(1), ctypes.c_long(1), event, None) == 1
        return event[2]
