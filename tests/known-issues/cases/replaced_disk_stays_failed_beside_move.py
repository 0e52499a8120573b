"""`status` advises replacing a disk that is already replaced and rebuilt, beside a slow migration. The control has no migration."""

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

cluster = Cluster(6, timeout=110, get_server_flags=lambda index: ("--pool", "old" if index < 3 else "new"))
cluster.add_server("s6", "--pool", "new")
path = f"{cluster.mount}/file"
cluster.check_command("setstripe", "--data-count", 2, "--parity-count", 1, "-p", "old", path)
assert write_file(path, generate_bytes(1, 32 * MIB)) == "ok"
if not IS_CONTROL:
    cluster.check_command("migrate", "-p", "new", "-W", "200K", "--detach", path)
    assert wait_until(lambda: "copying" in cluster.check_command("migration", "list").stdout, 20)
cluster.stop_node("s0")
subprocess.run(["find", f"{cluster.directory}/s0-disk0", "-mindepth", "1", "-delete"], check=True)
cluster.start_node("s0")
time.sleep(2)
cluster.check_command("wait", "--timeout", 30)
has_cleared = wait_until(lambda: "TARGET_FAILED" not in cluster.check_command("status").stdout, 20)
cluster.run_command("status")
finish_test(has_cleared, "TARGET_FAILED ends after the replacement", "it ended" if has_cleared else "it remains 20 s after wait succeeded")
