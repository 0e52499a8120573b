"""The recode of a checkpoint of small records needs nearly a second copy, so a drain fills the other servers and stops.

Steps: fill about 85% of six servers with records of 100,000 bytes, and drain one.
Expected: the drain ends within 60 s, or leaves the pool unchanged. --control writes records of 1 MiB.
"""

from mount_support import IS_CONTROL, MIB, run_test
from space_support import SMALL_RECORD_SIZE, start_cluster_with_checkpoint


def check_drain(cluster):
    start_cluster_with_checkpoint(cluster, MIB if IS_CONTROL else SMALL_RECORD_SIZE)
    start_mib = cluster.get_stored_mib()
    is_drained = cluster.run_command("server", "drain", "--wait", 0).returncode == 0
    growth_percent = 100 * cluster.get_stored_mib() // start_mib - 100
    lacks_space = "no space is left" in cluster.run_checked("migration", "list")
    actual = f"is_drained={is_drained}, growth_percent={growth_percent}, lacks_space={lacks_space}"
    return is_drained or growth_percent < 10, f"expected: a finished drain or an unchanged pool; actual: {actual}"


run_test(check_drain, timeout=300)
