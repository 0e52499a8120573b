"""A migration of a file with a lost object stays in the phase `activating`, and blocks the `release` that would recover the file.

Steps: both servers of one object of an archived file stop. The operator migrates the file (--control: does not), removes the servers,
and runs `release`.
Expected: the release waits for no migration.
"""

import re
import time

from joined_cluster import IS_CONTROL, MIB, Cluster, finish_test, write_file

cluster = Cluster(server_count=4, metadata_flags=("--squash-root", "false"))
cluster.configure_tier()
path = f"{cluster.mount}/file"
cluster.check_command("setstripe", "-c", 4, "-S", "64K", path)
assert write_file(path, b"a" * MIB) == "ok"
cluster.check_command("archive", path)
write_sets = [set(pair) for pair in re.findall(r"(\d) \(primary\), (\d) \(backup\)", cluster.check_command("getstripe", path).stdout)]
lost_servers = [f"s{index}" for index in next(members for members in write_sets if members != write_sets[0])]
time.sleep(5)
for name in lost_servers:
    cluster.stop_node(name)
time.sleep(5)
if not IS_CONTROL:
    cluster.check_command("migrate", "--detach", "stripefs:/file")
cluster.check_command("server", "remove", "--force", *lost_servers)
time.sleep(3)
cluster.run_command("release", "stripefs:/file", timeout=15)
is_blocked = "activating" in cluster.check_command("migration", "list").stdout
finish_test(not is_blocked, "no migration blocks the release", "one is still activating" if is_blocked else "none does")
