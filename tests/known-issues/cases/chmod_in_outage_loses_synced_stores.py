"""A synced store is lost if a chmod of its file waits in an outage while another mount extends the file.

Steps, for 16 mapped files of 100 bytes: their mount's link is cut, and a second process there calls fchmod (--control: fstat). Another
mount extends the file, and only then the first process stores to the new bytes. The link returns, and it calls msync and fsync.
Expected: the other mount reads the store.
"""

import ctypes
import os
import time

from clients_support import (
    USER_ID,
    drop_mount_packets,
    map_file,
    start_filtered_mount,
    start_process,
)
from mount_support import IS_CONTROL, run_test

FILE_COUNT, OLD_SIZE, STORE_OFFSET, NEW_SIZE = 16, 100, 1000, 2000
MS_SYNC = 4


def store_byte(connection, path):
    descriptor = os.open(path, os.O_RDWR)
    address = map_file(descriptor, NEW_SIZE)
    connection.send(ctypes.string_at(address, 1))
    connection.recv()
    ctypes.memset(address + STORE_OFFSET, ord("s"), 1)
    assert ctypes.CDLL(None).msync(ctypes.c_void_p(address), NEW_SIZE, MS_SYNC) == 0
    os.fsync(descriptor)


def change_mode(connection, path):
    descriptor = os.open(path, os.O_RDWR)
    connection.send("opened")
    connection.recv()
    if IS_CONTROL:
        os.fstat(descriptor)
    else:
        os.fchmod(descriptor, 0o644)


def check_stores(cluster):
    cluster.start_cluster("--mounts", "1")
    mount_point = start_filtered_mount(cluster)
    paths, mappers, callers = [f"{cluster.mounts[0]}/{index}" for index in range(FILE_COUNT)], [], []
    for index, path in enumerate(paths):
        with open(path, "wb") as file:
            file.write(b"h" * OLD_SIZE)
        os.chown(path, USER_ID, USER_ID)
        mappers.append(start_process(store_byte, f"{mount_point}/{index}")[0])
        callers.append(start_process(change_mode, f"{mount_point}/{index}")[0])
    for connection in mappers + callers:
        connection.recv()
    with drop_mount_packets():
        for connection in callers:
            connection.send("call")
        time.sleep(4)
        descriptors = [os.open(path, os.O_RDWR) for path in paths]
        for descriptor in descriptors:
            os.pwrite(descriptor, b"w" * (NEW_SIZE - OLD_SIZE), OLD_SIZE)
            os.fsync(descriptor)
        for connection in mappers:
            connection.send("store")
        time.sleep(1)
    for connection in mappers + callers:
        connection.recv()
    content = b"".join(os.pread(descriptor, 1, STORE_OFFSET) for descriptor in descriptors)
    return content == b"s" * FILE_COUNT, f"the byte of each file after fsync: expected: b's'; actual: {content}"


run_test(check_stores)
