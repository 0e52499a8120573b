"""The headroom is a sum of bytes, so the last objects of a full pool fit on no single target after the loss of a server.

Steps: on 4 servers of 64 MiB, write files of 8 MiB until ENOSPC. Kill and remove one server.
Expected: `wait` returns within 12 s. --control stops after 5 files.
"""

import errno
import time

from administration_support import IS_CONTROL, run_checked, run_main
from local_cluster import MIB, Cluster, generate_bytes, write_file


def check_rebuild():
    cluster = Cluster("--servers", 4, "--capacity", "64M")
    try:
        for index in range(5 if IS_CONTROL else 20):
            write_file(f"{cluster.mounts[0]}/{index}", generate_bytes(index, 8 * MIB))
    except OSError as error:
        if error.errno != errno.ENOSPC:
            raise
    run_checked(cluster, "cluster", "kill", "storage-0")
    time.sleep(3)
    run_checked(cluster, "server", "remove", "storage-0")
    cluster.run_command("wait", "--timeout", 12, is_quiet=True)
    degraded_count = cluster.get_status()["data"]["degraded_object_count"]
    state = "a blocked" if "cannot be rebuilt" in cluster.run_command("status").stdout else "no blocked"
    return degraded_count == 0, f"expected 0 degraded objects, actual {degraded_count} and {state} repair"


run_main(check_rebuild)
