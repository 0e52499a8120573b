"""Bytes that are punched during a file's restripe stay charged, so a write that fits gets EDQUOT.

Steps: a tree with a quota of 32 MiB has a file of 30 MiB. During a limited restripe (--control: none), 24 MiB of it are punched.
Expected: 5 s later `st_blocks` shows 6 MiB, and another file takes 16 MiB.
"""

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

cluster = Cluster(metadata_flags=("--squash-root", "false"))
path = f"{cluster.mount}/punched"
cluster.check_command("quota", "set", "--bytes", "32M", cluster.mount)
assert write_file(path, generate_bytes(0, 30 * MIB)) == "ok"
if not IS_CONTROL:
    cluster.check_command("migrate", "--detach", "-c", "2", "-W", "100K", path)
    assert wait_until(lambda: "filling" in cluster.check_command("migration", "list").stdout, 20)
subprocess.run(["fallocate", "--punch-hole", "--length", str(24 * MIB), path], check=True, timeout=20)
time.sleep(5)
expected, actual = (6, "ok"), (os.stat(path).st_blocks * 512 // MIB, write_file(f"{cluster.mount}/new", generate_bytes(1, 16 * MIB)))
finish_test(actual == expected, f"MiB of st_blocks and result of the write {expected}", actual)
