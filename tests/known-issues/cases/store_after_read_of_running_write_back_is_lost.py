"""A synced store is kept after a read on a third mount has seen another mount's running write-back.

Steps: c1 sets a flag through a mapping, and calls msync. A process sees it with pread on c2, clears it through a mapping on c0,
and calls msync and fsync. Another process loads another byte of that page on c0. --control clears the flag with pwrite.
Expected: the flag is clear.
"""

import mmap
import multiprocessing
import os
import time

from network_cluster import IS_CONTROL, NetworkCluster, run_in_namespaces

DURATION_SECONDS = 10


def run_test():
    cluster = NetworkCluster(server_count=3, mount_count=3)
    local, remote, third = (os.open(f"{mount}/file", os.O_RDWR | os.O_CREAT) for mount in cluster.mounts)
    os.pwrite(remote, b"0" * mmap.PAGESIZE, 0)
    mapping, remote_mapping = mmap.mmap(local, mmap.PAGESIZE), mmap.mmap(remote, mmap.PAGESIZE)
    write_start, write_end = multiprocessing.Semaphore(0), multiprocessing.Semaphore(0)

    def set_flags():
        while write_start.acquire():
            remote_mapping[0:1] = b"1"
            remote_mapping.flush()
            write_end.release()

    def load_other_byte():
        while mapping[100]:
            pass

    for function in (set_flags, load_other_byte):
        multiprocessing.Process(target=function, daemon=True).start()
    deadline, round_count, lost_count = time.monotonic() + DURATION_SECONDS, 0, 0
    while time.monotonic() < deadline:
        write_start.release()
        while os.pread(third, 1, 0) != b"1":
            pass
        if IS_CONTROL:
            os.pwrite(local, b"0", 0)
        else:
            mapping[0:1] = b"0"
        mapping.flush()
        os.fsync(local)
        write_end.acquire()
        round_count += 1
        if os.pread(remote, 1, 0) != b"0":
            lost_count += 1
            os.pwrite(local, b"0", 0)
    print(f"expected: the flag is clear after msync and fsync; actual: it stays set in {lost_count} of {round_count} rounds")
    return int(lost_count > 0)


run_in_namespaces(run_test, timeout=90)
