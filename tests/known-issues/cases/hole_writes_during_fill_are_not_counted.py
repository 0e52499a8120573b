"""st_blocks, and with it a quota, counts all data of a file.

Steps: a file with 4 MiB of data and a hole is restriped with a low bandwidth limit. Then 2 MiB are written into the hole.
Expected: st_blocks shows 6 MiB. --control writes them past the end of the file.
"""

import os
import time

from network_cluster import IS_CONTROL, MIB, NetworkCluster, run_in_namespaces


def run_test():
    cluster = NetworkCluster(server_count=4, mount_count=1)
    with open(f"{cluster.mounts[0]}/file", "wb", buffering=0) as file:
        file.write(os.urandom(4 * MIB))
        file.truncate((4 if IS_CONTROL else 16) * MIB)
        cluster.run_checked("migrate", "--detach", "-W", 1, "-c", 2, "stripefs:/file")
        time.sleep(3)
        file.write(os.urandom(2 * MIB))
        stored_mib = os.fstat(file.fileno()).st_blocks * 512 // MIB
    print(f"expected: 6 MiB in st_blocks; actual: {stored_mib} MiB")
    return int(stored_mib != 6)


run_in_namespaces(run_test)
