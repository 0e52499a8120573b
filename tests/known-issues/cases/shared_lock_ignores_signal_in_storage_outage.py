"""A signal ends the wait for a shared lock while the file's storage servers are down.

Steps: one process stores a byte through a shared mapping (--control: and syncs it). The storage servers are paused, and the metadata
service stays up. Another process calls flock with LOCK_SH, and gets SIGALRM, for which it has a handler.
Expected: the call ends within 20 s of the signal.
"""

import ctypes
import fcntl
import mmap
import os
import signal
import time

from clients_support import start_process
from joined_cluster import IS_CONTROL, Cluster, finish_test

SIGNAL_TIMEOUT = 5


def store_byte(connection):
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    os.write(descriptor, bytes(1 << 20))
    mapping = mmap.mmap(descriptor, 0)
    connection.send("mapped")
    connection.recv()
    mapping[0] = 1
    if IS_CONTROL:
        mapping.flush()
    connection.send("stored")
    signal.pause()


def take_lock(connection):
    descriptor = os.open(path, os.O_RDONLY)
    signal.signal(signal.SIGALRM, lambda *_: None)
    connection.send("open")
    connection.recv()
    return ctypes.CDLL(None).flock(descriptor, fcntl.LOCK_SH)


cluster = Cluster(timeout=90)
path = f"{cluster.mount}/file"
writer, writer_id = start_process(store_byte)
writer.recv()
locker, locker_id = start_process(take_lock)
locker.recv()
writer.send("store")
writer.recv()
servers = [process for name, process in cluster.processes.items() if name[0] == "s"]
for server in servers:
    server.send_signal(signal.SIGSTOP)
locker.send("lock")
time.sleep(1)
os.kill(locker_id, signal.SIGALRM)
has_ended = locker.poll(SIGNAL_TIMEOUT)
for server in servers:
    server.send_signal(signal.SIGCONT)
locker.recv()
os.kill(writer_id, signal.SIGKILL)
finish_test(has_ended, f"the call ends within {SIGNAL_TIMEOUT} s", "it has ended" if has_ended else "it still waits")
