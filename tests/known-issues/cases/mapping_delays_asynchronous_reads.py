"""Without a fault, asynchronous reads do not stall.

Steps: a process maps an unrelated 4 KiB file through O_RDWR (--control: O_RDONLY). Another process submits 12 io_uring reads of 4 KiB
in sequence, and polls the completion queue without sleeping, as an MPI progress loop does. Expected: they take under 5 s in total.
"""

import mmap
import os
import struct
import time

from mount_support import IS_CONTROL, MIB, Ring, create_buffer, log_message, run_test

READ_COUNT = 12


def check_reads(cluster):
    cluster.start_cluster("--mounts", "1")
    for name, size in (("unrelated", 4096), ("input", MIB)):
        with open(f"{cluster.mounts[0]}/{name}", "wb") as file:
            file.write(b"x" * size)
    if os.fork() == 0:
        descriptor = os.open(f"{cluster.mounts[0]}/unrelated", os.O_RDONLY if IS_CONTROL else os.O_RDWR)
        mapping = mmap.mmap(descriptor, 4096, prot=mmap.PROT_READ)
        mapping.read_byte()
        time.sleep(100)
        os._exit(0)
    time.sleep(1)
    descriptor, ring, buffer = os.open(f"{cluster.mounts[0]}/input", os.O_RDONLY), Ring(), create_buffer(bytes(4096))
    durations = []
    for index in range(READ_COUNT):
        start_time = time.monotonic()
        ring.submit_entry(Ring.READ, descriptor, 8192 * (index + 1), buffer)
        while struct.unpack_from("I", ring.queues, ring.head_offset + 4)[0] == index:
            pass
        assert ring.wait_for_result() == 4096
        durations.append(round(time.monotonic() - start_time, 4))
    log_message(durations)
    return sum(durations) < 5, f"duration of {READ_COUNT} reads of 4 KiB: expected: under 5 s; actual: {sum(durations):.3f} s"


run_test(check_reads, timeout=60)
