"""The repair of a moving shard goes to its destination, so a corrupt fragment on the source stays while the move is paused.

Steps: pause the move of a coded file, corrupt a fragment on its source, and read the file.
Expected: `wait` returns within 45 s. --control moves nothing.
"""

import time
from pathlib import Path

from local_cluster import generate_bytes, write_file
from mount_support import IS_CONTROL, MIB, run_test
from space_support import corrupt_stored_bytes


def check_repair(cluster):
    cluster.start_cluster("--servers", 8, "--mounts", 2)
    path, content = f"{cluster.mounts[0]}/file", generate_bytes(1, 40 * MIB)
    cluster.run_checked("setstripe", "--data-count", 2, "--parity-count", 1, "-c", 1, path)
    write_file(path, content)
    cluster.run_checked("wait", "--quiescent")
    if not IS_CONTROL:
        migration_id = cluster.query_json("migrate", "--detach", "-W", 1, path)["id"]
        time.sleep(2)
        cluster.run_checked("migration", "pause", migration_id)
    corrupt_stored_bytes(cluster, content[38 * MIB + 100 :][:64])
    assert Path(cluster.mounts[1], "file").read_bytes() == content, "the file has other bytes"
    time.sleep(3)
    is_healthy = cluster.run_command("wait", "--timeout", 45).returncode == 0
    is_damaged = "TARGET_DAMAGED" in cluster.run_command("status").stdout
    return is_healthy, f"expected: a repair; actual: is_healthy={is_healthy}, is_damaged={is_damaged}"


run_test(check_repair)
