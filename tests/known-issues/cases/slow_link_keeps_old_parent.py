"""`..` follows another mount's rename on a mount with a slow link.

Steps: a mount has old/job open. Its link delays packets by 200 ms each way (--control: 10 ms). Another mount renames old/job to
new/2027/01/job, and the first then creates ../result relative to that directory.
Expected: the result is in new/2027/01.
"""

import os

from network_cluster import IS_CONTROL, NetworkCluster, run_in_namespaces

DELAY_MS = 10 if IS_CONTROL else 200


def run_test():
    cluster = NetworkCluster(server_count=3, mount_count=2)
    local, remote = cluster.mounts
    for name in ("old", "old/job", "new", "new/2027", "new/2027/01"):
        os.mkdir(f"{remote}/{name}")
    descriptor = os.open(f"{local}/old/job", os.O_RDONLY)
    with cluster.delay_link("c0", DELAY_MS):
        os.rename(f"{remote}/old/job", f"{remote}/new/2027/01/job")
        os.mkdir("../result", dir_fd=descriptor)
    parents = [name for name in ("old", "new/2027/01") if os.path.exists(f"{remote}/{name}/result")]
    print(f"directory of ../result: expected: new/2027/01; actual: {', '.join(parents)}")
    return int(parents != ["new/2027/01"])


run_in_namespaces(run_test)
