"""All imports share a server's fetch window and threads, so one hung source stops the fills from the others.

Steps: while migrations are paused, import from a second cluster's mount and from a directory. Stop that mount, and resume.
Expected: the directory's import finishes within 60 s. --control does not stop the mount.
"""

import json
import os

from clients_support import poll_condition
from local_cluster import write_file
from mount_support import IS_CONTROL, Cluster, run_test
from page_support import list_process_ids, stop_processes


def check_fill(cluster):
    source_cluster = Cluster(f"{cluster.directory}-source")
    cluster.start_cluster("--servers", 4, "--capacity", "1G")
    source_cluster.start_cluster("--servers", 2, "--capacity", "1G")
    cluster.run_checked("migration", "pause", "--all")
    for name, source in (("hung", f"{source_cluster.mounts[0]}/tree"), ("healthy", f"{cluster.directory}.tree")):
        os.mkdir(source)
        for index in range(600):
            write_file(f"{source}/{index}", b"x" * 100_000)
        cluster.run_checked("import", "--detach", source, f"{cluster.mounts[0]}/{name}")

    def get_healthy_import():
        return json.loads(cluster.run_checked("import", "--status", "--json").splitlines()[1])

    with stop_processes([] if IS_CONTROL else list_process_ids(source_cluster, "mount-0")):
        cluster.run_checked("migration", "resume", "--all")
        is_finished = poll_condition(lambda: get_healthy_import()["state"] == "finished", 60)
        return is_finished, f"unfilled files of the healthy source: expected: 0; actual: {get_healthy_import()['remaining_file_count']}"


run_test(check_fill, timeout=240)
