"""A truncate, or a stat after another mount's chmod, restores a released file.

Steps, for two files: mount 1 keeps the file open after it has read a byte with sendfile (--control: with pread). The file is archived
and released. Mount 0 truncates the first file and changes the mode of the second, and mount 1 calls stat. Expected: both stay released.
"""

import os
import pathlib
import time

from mount_support import IS_CONTROL, MIB, run_test

CHANGES = {"truncate": lambda path: os.truncate(path, 8 * MIB + 50), "chmod": lambda path: os.chmod(path, 0o640)}


def is_released(cluster, name):
    result = cluster.run_command("archive-state", f"stripefs:/{name}")
    result.check_returncode()
    return "released" in result.stdout


def check_states(cluster):
    cluster.start_cluster("--mounts", "2")
    for name, change_file in CHANGES.items():
        pathlib.Path(f"{cluster.mounts[0]}/{name}").write_bytes(os.urandom(8 * MIB + 100))
        descriptor = os.open(f"{cluster.mounts[1]}/{name}", os.O_RDONLY)
        if IS_CONTROL:
            os.pread(descriptor, 1, 0)
        else:
            os.sendfile(os.memfd_create("output"), descriptor, 0, 1)
        for command in "archive", "release":
            cluster.run_command(command, f"stripefs:/{name}").check_returncode()
        time.sleep(1)
        change_file(f"{cluster.mounts[0]}/{name}")
        os.stat(f"{cluster.mounts[1]}/{name}")
    time.sleep(3)
    restored_names = [name for name in CHANGES if not is_released(cluster, name)]
    return not restored_names, f"restored files: expected: []; actual: {restored_names}"


run_test(check_states)
