"""The repack that a repair needs waits for a reverting move, which waits for that repair.

Steps: a 4+1 codeword gets a bad block and loses another disk, so 8 KiB are lost. Drain the server with the bad block, cancel the
drain, and overwrite the lost bytes. --control omits the drain.
Expected: `wait` returns within 60 s.
"""

import os
import shutil
import time
from pathlib import Path

from local_cluster import KIB, generate_bytes
from mount_support import IS_CONTROL, MIB, run_test
from space_support import corrupt_stored_bytes, locate_stored_bytes

LOST_OFFSETS = [12 * MIB + index * 256 * KIB + 28 * KIB for index in (1, 3)]


def write_ranges(path, content, offsets, length):
    descriptor = os.open(path, os.O_CREAT | os.O_RDWR)
    for offset in offsets:
        os.pwrite(descriptor, content[offset : offset + length], offset)
    os.close(descriptor)


def replace_disk(cluster, server):
    cluster.run_checked("cluster", "kill", server)
    shutil.rmtree(directory := f"{cluster.directory}/nodes/{server}/data/0")
    os.mkdir(directory, 0o700)
    cluster.run_checked("cluster", "start", server)


def check_repair(cluster):
    cluster.start_cluster("--servers", 9, "--mounts", 1, "--capacity", "500M")
    path, content = f"{cluster.mounts[0]}/file", generate_bytes(1, 24 * MIB)
    write_ranges(path, content, range(0, len(content), MIB), MIB)
    cluster.run_checked("wait", "--quiescent")
    patterns = [content[offset : offset + 64] for offset in LOST_OFFSETS]
    corrupt_server, replaced_server = (locate_stored_bytes(cluster, pattern)[0] for pattern in patterns)
    corrupt_stored_bytes(cluster, patterns[0])
    replace_disk(cluster, replaced_server)
    deadline = time.monotonic() + 40
    while "/file" not in cluster.run_command("status", "--list-files").stdout:
        assert time.monotonic() < deadline, "status does not list the damaged file after 40 s"
        time.sleep(0.2)
    if not IS_CONTROL:
        cluster.run_checked("server", "drain", "--force", corrupt_server)
        time.sleep(5)
        cluster.run_checked("server", "drain", "--cancel", corrupt_server)
    write_ranges(path, content, LOST_OFFSETS, 4 * KIB)
    assert Path(path).read_bytes() == content, "the file has other bytes"
    is_healthy = cluster.run_command("wait", "--timeout", 60, timeout=70).returncode == 0
    phases = sorted({migration["phase"] for migration in cluster.query_json("migration", "list")})
    return is_healthy, f"expected: a repair; actual: is_healthy={is_healthy}, phases={phases}"


run_test(check_repair, timeout=240)
