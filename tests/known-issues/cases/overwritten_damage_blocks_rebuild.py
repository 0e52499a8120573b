"""A file of which every byte is readable regains its redundancy, and is not listed as damaged.

Steps: a 12 MiB file has the code 4+1. One byte of data fragment 1 of a codeword is changed on disk, and the server of fragment 0 is
killed and removed. That loses two blocks of 4 KiB. The owner overwrites both, and reads the whole file without an error.
Expected: `wait` returns within 40 s.
--control: the owner overwrites the whole codeword of 1 MiB.
"""

import glob
import mmap
import os
import time

from fault_cluster import (
    IS_CONTROL,
    KIB,
    MIB,
    Cluster,
    generate_bytes,
    read_file,
    run_reproducer,
)

FILE_SIZE, CODEWORD_OFFSET = 12 * MIB, 8 * MIB
BLOCK_OFFSETS = [CODEWORD_OFFSET + 16 * KIB, CODEWORD_OFFSET + 272 * KIB]


def find_stored_bytes(cluster, pattern):
    [match] = [
        (server_id, path, offset)
        for server_id in range(8)
        for path in glob.glob(f"{cluster.get_target_directory(server_id)}/segment-*")
        if (offset := read_file(path).find(pattern)) >= 0
    ]
    return match


def run_scenario():
    cluster = Cluster("--servers", 8, "--mounts", 2, "--capacity", "300M")
    paths, content = [f"{mount}/data" for mount in cluster.mounts], generate_bytes(1, FILE_SIZE)
    with open(paths[0], "wb", buffering=0) as file:
        for offset in range(0, FILE_SIZE, MIB):
            buffer = mmap.mmap(-1, MIB)
            buffer[:] = content[offset : offset + MIB]
            file.write(buffer)
    time.sleep(7)
    (server_id, _, _), (_, segment_path, position) = (find_stored_bytes(cluster, content[offset:][:64]) for offset in BLOCK_OFFSETS)
    with open(segment_path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([content[BLOCK_OFFSETS[1]] ^ 1]), position)
    cluster.control_nodes("kill", f"storage-{server_id}")
    time.sleep(4)
    cluster.run_command("server", "remove", server_id).check_returncode()
    time.sleep(5)
    with open(paths[0], "r+b", buffering=0) as file:
        for offset, length in [(CODEWORD_OFFSET, MIB)] if IS_CONTROL else [(offset, 4 * KIB) for offset in BLOCK_OFFSETS]:
            os.pwrite(file.fileno(), content[offset : offset + length], offset)
    assert read_file(paths[1]) == content
    wait_status = cluster.run_command("wait", "--timeout", 40).returncode
    cluster.run_command("status")
    return wait_status == 0, (
        f"expected `wait` to succeed for a file that is readable, actual: exit status {wait_status} "
        f"with health codes {cluster.list_health_codes()}"
    )


run_reproducer(run_scenario)
