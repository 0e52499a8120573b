"""`ok-to-stop` sums the replicas of open and closed files separately, and so approves a stop whose rebuild does not fit.

Steps: three files of 55 MiB are on servers 0 and 1, and three on servers 2 and 3, each of which has room for one more. One file of
server 0 stays open for writing. --control closes it.
Expected: `ok-to-stop` refuses server 0.
"""

import os
import time

from administration_support import IS_CONTROL, run_checked, run_main
from local_cluster import MIB, Cluster, generate_bytes


def check_refusal():
    cluster, descriptors = Cluster("--servers", 4, "--capacity", "256M"), []
    for index, servers in enumerate(3 * ["0,1"] + 3 * ["2,3"]):
        path = f"{cluster.mounts[0]}/{index}"
        run_checked(cluster, "setstripe", "-c", 1, "-N", 2, "-o", servers, path)
        descriptors.append(os.open(path, os.O_RDWR))
        os.write(descriptors[-1], generate_bytes(index, MIB) * 55)
    for descriptor in descriptors[0 if IS_CONTROL else 1 :]:
        os.close(descriptor)
    time.sleep(12)
    if not IS_CONTROL:
        os.pwrite(descriptors[0], b"x", 0)
    exit_status = cluster.run_command("server", "ok-to-stop", 0).returncode
    return exit_status == 1, f"expected: a refusal; actual: exit status {exit_status}"


run_main(check_refusal)
