"""After a power loss that one server does not survive, files in a restore or restripe cannot be read, although nobody wrote them.

The control lets both fills finish before the power loss.
"""

import os
import signal
import subprocess
import time

from joined_cluster import (
    IS_CONTROL,
    MIB,
    Cluster,
    compare_file,
    finish_test,
    generate_bytes,
    write_file,
)

COUNTER_DIRECTORY = "/dev/shm/stripefs-counters-0"


def mount_empty_counter_directory():
    """A reboot empties this directory. The mount exists only in this process's namespace."""
    os.makedirs(COUNTER_DIRECTORY, 0o700, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "mode=700", "none", COUNTER_DIRECTORY], check=True)


mount_empty_counter_directory()
cluster = Cluster()
cluster.configure_tier()
content, names = generate_bytes(0, 12 * MIB), ("idle", "restoring", "restriping")
for name in names:
    assert write_file(f"{cluster.mount}/{name}", content) == "ok"
cluster.check_command("archive", "stripefs:/")  # This also seals the files.
cluster.check_command("release", "stripefs:/restoring")
cluster.stop_node("c0")
flags = () if IS_CONTROL else ("--detach", "-W", "64K")
cluster.check_command("restore", *flags, "stripefs:/restoring")
cluster.check_command("migrate", *flags, "-c", 3, "stripefs:/restriping")
time.sleep(8)
for node in list(cluster.processes):
    cluster.stop_node(node, signal.SIGKILL)
mount_empty_counter_directory()
for node in ("m0", "m1", "m2", "s0", "s1"):
    cluster.start_node(node)
time.sleep(5)
mount = cluster.add_client("c1")
outcomes = {name: compare_file(f"{mount}/{name}", content, 12) for name in names}
cluster.run_command("status")
removal_status = cluster.run_command("server", "remove", "s2").returncode
finish_test(set(outcomes.values()) == {"intact"}, "all files intact", f"{outcomes}; `server remove` exits {removal_status}")
