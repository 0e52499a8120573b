"""`undelete` returns only part of a tree that another process listed repeatedly during its removal.

Steps: one process removes 40 directories of 10 files with `os.walk`, while `du` runs repeatedly on the same mount.
Expected: `undelete` returns 400 files, or fails. --control omits `du`.
"""

import os
import subprocess
import sys

from local_cluster import write_file
from mount_support import IS_CONTROL, run_test

FILE_COUNT = 400
REMOVAL_SOURCE = """
import os, sys
for root, directories, files in os.walk(sys.argv[1], topdown=False):
    for name in files:
        os.remove(os.path.join(root, name))
    for name in directories:
        os.rmdir(os.path.join(root, name))
os.rmdir(sys.argv[1])
"""


def check_undelete(cluster):
    cluster.start_cluster("--servers", 3)
    directory = f"{cluster.mounts[0]}/run"
    for index in range(FILE_COUNT):
        os.makedirs(f"{directory}/{index // 10}", exist_ok=True)
        write_file(f"{directory}/{index // 10}/{index}.dat", b"result")
    remover = subprocess.Popen([sys.executable, "-c", REMOVAL_SOURCE, directory])
    while not IS_CONTROL and remover.poll() is None:
        subprocess.run(["du", "-s", directory], capture_output=True, check=False)
    assert remover.wait() == 0, f"the removal exited with {remover.returncode}"
    status = cluster.run_command("undelete", directory).returncode
    file_count = sum(len(files) for _, _, files in os.walk(directory))
    summary = f"expected: {FILE_COUNT} files, or a failure; actual: exit status {status}, and {file_count} files"
    return file_count == FILE_COUNT or status != 0, summary


run_test(check_undelete)
