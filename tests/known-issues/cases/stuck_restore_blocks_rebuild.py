"""A restore that waits for one missing archive object keeps the file's new writes from being rebuilt. The control keeps the object."""
import glob
import os
import signal
import time

from joined_cluster import (
    IS_CONTROL,
    MIB,
    Cluster,
    finish_test,
    generate_bytes,
    write_file,
)

cluster = Cluster(6)
tier_directory, path = cluster.configure_tier(), f"{cluster.mount}/file"
assert write_file(path, generate_bytes(0, 20 * MIB)) == "ok"
cluster.check_command("archive", "stripefs:/file")
cluster.check_command("release", "stripefs:/file")
time.sleep(3)
if not IS_CONTROL:
    os.unlink(*glob.glob(f"{tier_directory}/*/0/*/1"))
assert write_file(path, generate_bytes(1, 20 * MIB), 20 * MIB) == "ok"
cluster.stop_node("s1", signal.SIGKILL)
time.sleep(2)
cluster.check_command("server", "remove", "s1")
result = cluster.run_command("wait", "--timeout", 12)
cluster.run_command("getstripe", "stripefs:/file")
cluster.run_command("migration", "list")
finish_test(result.returncode == 0, "full redundancy within 12 s", (result.stdout + result.stderr).splitlines()[-1])
