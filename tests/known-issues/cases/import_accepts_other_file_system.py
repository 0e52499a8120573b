"""Without a birth time, an import identifies its source by the root's inode number, which another file system can share.

Steps: prepare an import from an ext4 whose small inodes have no birth time. Mount another with another file there, and run the last pass.
Expected: the pass fails, or publishes the first file. --control keeps the first one.
"""

import os

from fault_cluster import run_program
from local_cluster import write_file
from mount_support import IS_CONTROL, run_test


def check_import(cluster):
    cluster.start_cluster("--servers", 3)
    source, destination = f"{cluster.directory}.source", f"{cluster.mounts[0]}/tree"
    os.mkdir(source)

    def mount_source(name):
        run_program("mkfs.ext4", "-q", "-I", 128, f"{source}.{name}", "16M")
        run_program("mount", "-o", "loop", f"{source}.{name}", source)
        os.rmdir(f"{source}/lost+found")
        write_file(f"{source}/{name}", name.encode())

    mount_source("first")
    cluster.run_checked("import", "--prepare", source, destination)
    if not IS_CONTROL:
        mount_source("second")
    if cluster.run_command("import", source, destination).returncode:
        return True, "the last pass fails"
    names = os.listdir(destination)
    return names == ["first"], f"the published names: expected: ['first']; actual: {names}"


run_test(check_import)
