"""With any quota in the cluster, each hard link walks all ancestors inside the state machine, and delays all other changes.

Steps: a user creates 32,000 nested directories, and 128 threads each make one link at the bottom. Another mount creates files.
Expected: none of its calls takes 5 s. --control makes the links at the top.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from clients_support import USER_ID, start_process
from load_support import check_baseline, check_longest_call, start_file_writer
from mount_support import IS_CONTROL, run_test
from user_support import (
    create_deep_directory,
    create_user_directory,
    start_shared_cluster,
)

DEPTH, THREAD_COUNT = 32_000, 128


def create_links(connection, directory):
    descriptor = create_deep_directory(directory, DEPTH, "d")
    descriptor = os.open(directory, os.O_PATH) if IS_CONTROL else descriptor
    for index in range(THREAD_COUNT):
        os.mkdir(f"directory-{index}", dir_fd=descriptor)
        os.close(os.open(f"file-{index}", os.O_WRONLY | os.O_CREAT, dir_fd=descriptor))

    def link_file(index):
        os.link(f"file-{index}", f"directory-{index}/link", src_dir_fd=descriptor, dst_dir_fd=descriptor)

    connection.send("ready")
    connection.recv()
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        list(executor.map(link_file, range(THREAD_COUNT)))


def check_calls(cluster):
    start_shared_cluster(cluster)
    cluster.run_checked("quota", "set", "--user", USER_ID, "--bytes", "10M", "--files", 50_000)
    connection, _ = start_process(create_links, create_user_directory(cluster, USER_ID)[0])
    connection.recv()
    probes = [start_file_writer(cluster.mounts[1])]
    check_baseline(probes)
    connection.send("start")
    connection.recv()
    return check_longest_call(cluster, probes, 1)


run_test(check_calls, timeout=360)
