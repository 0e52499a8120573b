"""A read across two fragments decodes their whole length, so an unrelated bad block blocks it while a server is down.

Steps: in a 4+1 codeword, corrupt fragment 0 at 100 KiB, and kill the server of fragment 1. Read 8 KiB across their boundary.
Expected: the read returns, like the reads of both of its halves. --control corrupts nothing.
"""

import mmap
import os

from fault_cluster import call_with_timeout
from local_cluster import KIB, generate_bytes
from mount_support import IS_CONTROL, MIB, run_test
from space_support import corrupt_stored_bytes, locate_stored_bytes

CODEWORD_OFFSET = 8 * MIB
BOUNDARY = CODEWORD_OFFSET + 256 * KIB


def check_read(cluster):
    cluster.start_cluster("--servers", 7, "--mounts", 3)
    content, aligned_buffer = generate_bytes(1, 12 * MIB), mmap.mmap(-1, MIB)
    with open(f"{cluster.mounts[0]}/file", "wb", buffering=0) as file:
        for offset in range(0, len(content), MIB):
            aligned_buffer[:] = content[offset : offset + MIB]  # The kernel would split an unaligned write, and so its codeword.
            file.write(aligned_buffer)
    cluster.run_checked("wait", "--quiescent")
    server_name, _, _ = locate_stored_bytes(cluster, content[BOUNDARY:][:64])
    if not IS_CONTROL:
        corrupt_stored_bytes(cluster, content[CODEWORD_OFFSET + 100 * KIB :][:64])
    cluster.run_checked("cluster", "kill", server_name)

    def compare_range(mount_index, start, length):
        descriptor = os.open(f"{cluster.mounts[mount_index]}/file", os.O_RDONLY)
        outcome, is_equal, _ = call_with_timeout(lambda: os.pread(descriptor, length, start) == content[start : start + length], 20)
        return "other bytes" if is_equal is False else outcome

    outcomes = [compare_range(1, start, 4 * KIB) for start in (BOUNDARY - 4 * KIB, BOUNDARY)]
    assert outcomes == ["ok", "ok"], f"the reads of the halves: {outcomes}"
    outcome = compare_range(2, BOUNDARY - 4 * KIB, 8 * KIB)
    return outcome == "ok", f"the read: expected: ok; actual: {outcome}"


run_test(check_read)
