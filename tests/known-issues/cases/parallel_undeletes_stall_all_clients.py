"""The leader admits changes by their number and not their size, so one user's concurrent `undelete` commands delay all others.

Steps: a user removes the files of 40 trees, each with 32 directories of 224 files, and runs one `undelete` for each tree at once.
Expected: no call of another mount takes 5 s. --control runs one command at a time.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from clients_support import USER_ID
from fault_cluster import run_program
from load_support import check_baseline, check_longest_call, start_file_writer
from mount_support import IS_CONTROL, run_test
from user_support import run_script, start_as_user, start_shared_cluster

TREE_COUNT = 40
DIRECTORIES = [f"{index % TREE_COUNT}/{index}" for index in range(32 * TREE_COUNT)]


def create_files(source):
    for directory in DIRECTORIES:
        os.makedirs(f"{source}/{directory}")
        for index in range(224):
            os.mknod(f"{source}/{directory}/output-{index}.nc")


def run_scripts(directory, scripts, thread_count):
    with ThreadPoolExecutor(thread_count) as executor:
        list(executor.map(lambda script: run_script(USER_ID, directory, script).check_returncode(), scripts))


def check_calls(cluster):
    start_shared_cluster(cluster, "--servers", 3)
    # An import creates the names several times faster than a mount.
    source, destination = f"{cluster.directory}.source", f"{cluster.mounts[0]}/project"
    run_program("install", "-d", "-o", USER_ID, source)
    start_as_user(USER_ID, create_files, source).recv()
    cluster.run_checked("import", source, destination, timeout=120)
    run_scripts(destination, [f"find {directory} -mindepth 1 -delete" for directory in DIRECTORIES], 32)
    cluster.run_checked("wait", "--quiescent", "--timeout", 60, timeout=70)
    probes = [start_file_writer(cluster.mounts[1])]
    check_baseline(probes)
    run_scripts(destination, [f"$STRIPEFS undelete {index}" for index in range(TREE_COUNT)], 1 if IS_CONTROL else TREE_COUNT)
    return check_longest_call(cluster, probes, 2)


run_test(check_calls, timeout=400)
