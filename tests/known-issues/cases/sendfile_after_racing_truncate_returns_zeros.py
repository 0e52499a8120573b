"""A read that starts after a truncate and an fallocate have returned sees no bytes after the end of the file.

Steps: mount 0 extends a file with fallocate while (--control: before) mount 1 truncates it. Once both have returned, mount 0 calls sendfile.
Expected: it returns the same bytes as pread on mount 1.
"""

import os
import random
import threading
import time

from clients_support import start_process
from mount_support import IS_CONTROL, run_test

PROCESS_COUNT, DURATION, OLD_SIZE, TRUNCATED_SIZE, ALLOCATED_SIZE = 8, 25, 6000, 5200, 7000


def allocate_file(descriptor):
    time.sleep(random.uniform(0, 0.005))
    os.posix_fallocate(descriptor, 0, ALLOCATED_SIZE)


def compare_reads(_connection, paths):
    deadline, lengths, output = time.monotonic() + DURATION, [], os.memfd_create("output")
    while time.monotonic() < deadline:
        remote = os.open(paths[1], os.O_RDWR | os.O_CREAT)
        os.write(remote, b"o" * OLD_SIZE)
        local = os.open(paths[0], os.O_RDWR)
        thread = threading.Thread(target=allocate_file, args=(local,))
        thread.start()
        if IS_CONTROL:
            thread.join()
        time.sleep(random.uniform(0, 0.01))
        os.ftruncate(remote, TRUNCATED_SIZE)
        thread.join()
        os.lseek(output, 0, os.SEEK_SET)
        lengths.append((os.sendfile(output, local, 0, 2 * OLD_SIZE), len(os.pread(remote, 2 * OLD_SIZE, 0))))
        os.close(local)
        os.close(remote)
        os.unlink(paths[1])
    return lengths


def check_reads(cluster):
    cluster.start_cluster("--servers", "3", "--mounts", "2")
    os.chmod(cluster.directory, 0o755)
    os.mkdir(f"{cluster.mounts[0]}/run")
    os.chmod(f"{cluster.mounts[0]}/run", 0o777)
    path_pairs = [[f"{mount}/run/{index}" for mount in cluster.mounts[:2]] for index in range(PROCESS_COUNT)]
    connections = [start_process(compare_reads, paths)[0] for paths in path_pairs]
    lengths = [pair for connection in connections for pair in connection.recv()]
    mismatches = [pair for pair in lengths if pair[0] != pair[1]]
    return not mismatches, f"differing (sendfile, pread) lengths: expected: 0; actual: {len(mismatches)} of {len(lengths)}, {set(mismatches)}"


run_test(check_reads, timeout=90)
