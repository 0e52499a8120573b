"""One file with a slow `archive -W` keeps a rebalance running, and no target of any pool is relieved meanwhile. The control omits that migration."""

import os
import subprocess
import time

from joined_cluster import (
    IS_CONTROL,
    MIB,
    Cluster,
    finish_test,
    generate_bytes,
    wait_until,
    write_file,
)

cluster = Cluster(6, get_server_flags=lambda index: ("--pool", "flash" if index < 2 else "disk"))
cluster.configure_tier()
content = generate_bytes(0, 3 * MIB)
for pool, file_count in (("flash", 1), ("disk", 60)):
    os.mkdir(f"{cluster.mount}/{pool}")
    cluster.check_command("setstripe", "-p", pool, f"{cluster.mount}/{pool}")
    for index in range(file_count):
        assert write_file(f"{cluster.mount}/{pool}/{index}", content * (10 if pool == "flash" else 1)) == "ok"
for name in ("s6", "s7"):
    cluster.add_server(name, "--pool", "flash")
cluster.check_command("wait")
if not IS_CONTROL:
    cluster.check_command("archive", "--detach", "-W", "64K", "stripefs:/flash/0")
cluster.run_command("rebalance", "--pool", "flash")
time.sleep(4)


def get_available_percent():
    target = cluster.find_server("s2")["targets"][0]
    return 100 * target["available_bytes"] // target["capacity_bytes"]


# A smaller file system leaves the target with about 5% available.
target = cluster.find_server("s2")["targets"][0]
size = (target["capacity_bytes"] - target["available_bytes"]) * 100 // 95
while True:
    subprocess.run(["mount", "-o", f"remount,size={size}", f"{cluster.directory}/s2-disk0.device"], check=True)
    stored_bytes = target["stored_bytes"]
    if wait_until(lambda: get_available_percent() < 10 or cluster.find_server("s2")["targets"][0]["stored_bytes"] < stored_bytes, 0.8):  # noqa: B023
        break
    size -= 4 * MIB
is_relieved = wait_until(lambda: get_available_percent() >= 14, 25)
cluster.run_command("rebalance", "--status")
cluster.run_command("migration", "list")
finish_test(is_relieved, "data leaves a target with under 10% available", f"{get_available_percent()}% available at the end")
