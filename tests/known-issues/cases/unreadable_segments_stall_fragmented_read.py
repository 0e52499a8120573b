"""Beside one failing disk, a read takes under 5 s.

Steps: two servers. A file of 1 MiB gets 1,000 small overwrites. The segment reads of its primary then fail (faulty_disk.c), while its
writes and other reads succeed. Another mount reads the file.
Expected: each read returns the written bytes within 5 s.
--control: the same fault, without the overwrites.
"""

import os
import random
import time

from checked_cluster import IS_CONTROL, TestCluster, run_test
from local_cluster import MIB, call_with_timeout, generate_bytes, read_file, write_file


def test_fragmented_read():
    cluster, generator = TestCluster("--servers", 2, "--mounts", 2, "--capacity", "300M"), random.Random(1)
    read_error_paths = [cluster.attach_faulty_disk(server_id)[1] for server_id in (0, 1)]
    cluster.run_checked("wait")
    paths, content = [f"{mount}/data" for mount in cluster.mounts], bytearray(generate_bytes(1, MIB))
    write_file(paths[0], content)
    descriptor = os.open(paths[0], os.O_WRONLY)
    for _ in range(0 if IS_CONTROL else 1000):
        offset, record = generator.randrange(MIB - 200), generator.randbytes(200)
        os.pwrite(descriptor, record, offset)
        content[offset : offset + 200] = record
    os.close(descriptor)
    time.sleep(3)
    primary_id = cluster.get_layout(paths[0])["components"][0]["objects"][0]["replicas"][0]["server"]
    write_file(read_error_paths[primary_id], b"")
    outcome, value, seconds = call_with_timeout(lambda: read_file(paths[1]), 40)
    return value == content and seconds < 5, "a read of 1 MiB within 5 s", f"{outcome} after {seconds} s, correct bytes: {value == content}"


run_test(test_fragmented_read)
