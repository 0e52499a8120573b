"""After a metadata restore from before an import's last pass, the repeated pass gives a written file's name the source's bytes.

Steps: prepare an import of a file with two links, and back up. Change the source, publish, and write the file. Restore, and repeat the pass.
Expected: its name does not have the source's bytes. With --control the file has one link.
"""

import os
from pathlib import Path

from fault_cluster import run_program
from local_cluster import write_file
from mount_support import IS_CONTROL, run_test


def check_import(cluster):
    cluster.start_cluster("--servers", 3)
    source, destination, backup_directory = f"{cluster.directory}.source", f"{cluster.mounts[0]}/tree", f"{cluster.directory}.backups"
    os.mkdir(source)
    write_file(f"{source}/file", b"first")
    if not IS_CONTROL:
        os.link(f"{source}/file", f"{source}/link")
    cluster.run_checked("import", "--prepare", source, destination)
    cluster.run_checked("metadata", "backup", backup_directory)
    write_file(f"{source}/file", b"second")
    cluster.run_checked("import", source, destination)
    write_file(f"{destination}/file", b"written in stripefs")
    mounts, replicas, servers = (cluster.get_process_ids(prefix) for prefix in ("mount", "meta", "storage"))
    for names in (mounts, replicas, servers):
        cluster.run_checked("cluster", "stop", *names)
    for name in replicas:
        run_program("find", f"{cluster.directory}/nodes/{name}/data", "-mindepth", 1, "-delete")
    cluster.run_checked("cluster", "start", *servers)
    cluster.run_checked("metadata", "restore", backup_directory)
    cluster.run_checked("cluster", "start", *replicas, *mounts)
    cluster.run_checked("import", source, destination)
    content = Path(destination, "file").read_bytes()
    return content != b"second", f"expected: the written bytes; actual: {content}"


run_test(check_import)
