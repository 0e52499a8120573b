"""A server keeps a source file open for each unfilled object that was read, until it has no descriptor left.

Steps: give the servers 1,024 descriptors. Under `migration pause --all`, read the header of each of 3,500 imported files.
Expected: all reads return within 60 s. With --control the fill has ended.
"""

import os
import resource
from pathlib import Path

from mount_support import IS_CONTROL, MIB, run_test
from user_support import run_script

DESCRIPTOR_LIMIT, FILE_COUNT = 1024, 3500


def check_reads(cluster):
    resource.setrlimit(resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT))
    cluster.start_cluster("--servers", 3, "--capacity", "4G")
    source, destination, server_ids = f"{cluster.directory}.source", f"{cluster.mounts[0]}/project", cluster.get_process_ids("storage")
    os.mkdir(source)
    for index in range(FILE_COUNT):
        with open(f"{source}/{index}", "wb") as file:
            file.write(b"header")
            file.seek(3 * MIB)
            file.write(b"end")
    if IS_CONTROL:
        cluster.run_checked("import", source, destination, timeout=120)
    cluster.run_checked("migration", "pause", "--all")
    cluster.run_checked("import", "--detach", source, destination)
    run_script(0, destination, f"ls | xargs -P 16 -n 20 head -q -c 6 >{source}.headers", timeout=60)
    read_count = Path(f"{source}.headers").read_text().count("header")
    descriptor_count = max(len(os.listdir(f"/proc/{process_id}/fd")) for process_id in server_ids.values())
    is_exhausted = descriptor_count > 0.95 * DESCRIPTOR_LIMIT
    return read_count == FILE_COUNT, f"expected: {FILE_COUNT} headers; actual: {read_count}, is_exhausted={is_exhausted}"


run_test(check_reads, timeout=300)
