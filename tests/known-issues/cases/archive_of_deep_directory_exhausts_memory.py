"""Each archive job holds its file's whole path, so an `archive` rule over a very deep directory inflates every metadata replica.

Steps: a user creates 2,048 nested directories with names of 255 bytes, and 512 files of one byte at the bottom. Run the rule.
Expected: no replica's peak memory grows by over 256 MiB. --control creates the files at the top.
"""

import os
import re
import time
from pathlib import Path

from clients_support import USER_ID
from local_cluster import write_file
from mount_support import IS_CONTROL, run_test
from user_support import (
    create_deep_directory,
    create_user_directory,
    start_as_user,
    start_shared_cluster,
)


def create_files(directory):
    descriptor = create_deep_directory(directory, 2048, "n" * 255)
    descriptor = os.open(directory, os.O_PATH) if IS_CONTROL else descriptor
    for index in range(512):
        write_file(os.open(f"file-{index}", os.O_WRONLY | os.O_CREAT, dir_fd=descriptor), b"x")


def get_peak_memory_mib(process_ids):
    texts = [Path(f"/proc/{process_id}/status").read_text() for process_id in process_ids]
    return max(int(re.search(r"VmHWM:\s*(\d+)", text)[1]) for text in texts) // 1024


def check_memory(cluster):
    start_shared_cluster(cluster)
    cluster.run_checked("policy", "add", "outputs", "archive", cluster.mounts[0], "--age", "1s")
    start_as_user(USER_ID, create_files, create_user_directory(cluster, USER_ID)[0]).recv()
    time.sleep(15)  # By then the files are sealed.
    process_ids = cluster.get_process_ids("meta").values()
    initial_mib = get_peak_memory_mib(process_ids)
    cluster.run_command("policy", "run", "outputs", timeout=100)
    cluster.run_command("migration", "wait")
    growth_mib = get_peak_memory_mib(process_ids) - initial_mib
    return growth_mib <= 256, f"the growth of a replica's memory: expected: at most 256 MiB; actual: {growth_mib} MiB"


run_test(check_memory, timeout=270)
