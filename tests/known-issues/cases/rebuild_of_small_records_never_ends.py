"""The recode of a checkpoint of small records needs nearly a second copy, so its rebuild stops in a pool that has room for it.

Steps: fill about 85% of six servers with records of 100,000 bytes. Kill and remove one server, to which `ok-to-stop` has agreed.
Expected: `wait` returns within 90 s. --control writes records of 1 MiB.
"""

from mount_support import IS_CONTROL, MIB, run_test
from space_support import SMALL_RECORD_SIZE, start_cluster_with_checkpoint


def check_rebuild(cluster):
    start_cluster_with_checkpoint(cluster, MIB if IS_CONTROL else SMALL_RECORD_SIZE)
    cluster.run_checked("server", "ok-to-stop", 0)
    cluster.run_checked("cluster", "kill", "storage-0")
    cluster.run_checked("server", "remove", "--force", 0)
    is_rebuilt = cluster.run_command("wait", "--timeout", 90, timeout=100).returncode == 0
    lacks_space = "no space is left" in cluster.run_checked("migration", "list")
    return is_rebuilt, f"expected: a rebuild; actual: is_rebuilt={is_rebuilt}, lacks_space={lacks_space}"


run_test(check_rebuild, timeout=330)
