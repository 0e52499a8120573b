"""Background copies do not yield to programs on saturated links.

Steps: six servers have links of 50 Mbit/s, which carry the 1 MiB writes of 52 threads in about 2 s. Their file is restriped and migrated
for up to 40 s. --control omits that.
Expected: each write returns within 5 s.
"""

from network_cluster import IS_CONTROL, NetworkCluster, run_in_namespaces
from stall_support import (
    report_longest_call,
    saturate_links,
    start_migrations,
    wait_for_stall,
)


def run_test():
    cluster = NetworkCluster(server_count=6, mount_count=1)
    probes = saturate_links(cluster, megabits=50, writer_count=52)
    if not IS_CONTROL:
        start_migrations(cluster)
    wait_for_stall(probes, 40)
    return report_longest_call(probes)


run_in_namespaces(run_test)
