"""A saturated client whose link becomes slow has writes of over 5 s.

Steps: 40 threads write 1 MiB each, while their file is restriped and migrated. Then their mount's link falls to 150 Mbit/s for up to
30 s. --control keeps its rate.
Expected: each write returns within 5 s.
"""

import time

from network_cluster import IS_CONTROL, NetworkCluster, run_in_namespaces
from stall_support import (
    report_longest_call,
    saturate_links,
    set_link_rate,
    start_migrations,
    wait_for_stall,
)


def run_test():
    cluster = NetworkCluster(server_count=6, mount_count=1)
    probes = saturate_links(cluster, megabits=400, writer_count=40)
    start_migrations(cluster)
    time.sleep(3)
    if not IS_CONTROL:
        set_link_rate("c0", 150)
    wait_for_stall(probes, 30)
    return report_longest_call(probes)


run_in_namespaces(run_test)
