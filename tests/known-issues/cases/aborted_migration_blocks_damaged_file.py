"""After an aborted migration, reads of a file that has lost its only complete copy wait.

Steps: five servers. The backup's server is removed, and the primary's is killed and removed during the rebuild. One block is
overwritten, and `migrate` aborts because the file is damaged (--control: no migration).
Expected: the overwritten block is readable, and a read of the lost bytes fails with EIO.
"""

import re
import shutil
import signal
import subprocess
import time

from joined_cluster import IS_CONTROL, MIB, Cluster, finish_test, wait_until, write_file


def read_block(mount, offset):
    command = ["timeout", "-s", "KILL", "12", "dd", f"if={mount}/file", "bs=4096", "count=1", f"skip={offset // 4096}", "iflag=direct"]
    result = subprocess.run([*command, "status=none"], capture_output=True, check=False)
    return "ok" if result.stdout == b"b" * 4096 else result.stderr.decode().strip().split(": ")[-1] or "timeout"


def count_used_bytes():
    return sum(shutil.disk_usage(f"{cluster.directory}/s{index}-disk0").used for index in range(5))


cluster = Cluster(server_count=5, timeout=115, metadata_flags=("--squash-root", "false"))
path = f"{cluster.mount}/file"
cluster.check_command("setstripe", "-c", 1, path)
assert write_file(path, b"a" * (160 * MIB), timeout=40) == "ok"
time.sleep(8)
primary, backup = re.search(r"(\d) \(primary\), (\d) \(backup\)", cluster.check_command("getstripe", path).stdout).groups()
cluster.stop_node(f"s{backup}", signal.SIGKILL)
time.sleep(3)
initial_bytes = count_used_bytes()
cluster.check_command("server", "remove", f"s{backup}")
while count_used_bytes() < initial_bytes + 24 * MIB:
    time.sleep(0.001)
cluster.stop_node(f"s{primary}", signal.SIGKILL)
time.sleep(4)
cluster.check_command("server", "remove", "--force", f"s{primary}")
wait_until(lambda: "DATA_DAMAGED" in cluster.run_command("status", is_quiet=True).stdout, 10)
assert write_file(path, b"b" * MIB) == "ok"
time.sleep(3)
if not IS_CONTROL:
    cluster.run_command("migrate", "stripefs:/file", timeout=5)
time.sleep(5)
mount = cluster.add_client("c1")
expected, actual = ["ok", "Input/output error"], [read_block(mount, offset) for offset in (0, 150 * MIB)]
cluster.run_command("getstripe", "stripefs:/file")
finish_test(actual == expected, expected, actual)
