"""`migrate -p` moves files to the servers of another pool.

Steps: a file is in a pool of two servers. One of them dies and is removed, so the file has one copy, and its writes wait. The operator
migrates it to a healthy, empty pool of three servers.
Expected: `migrate` succeeds within 30 s, and the file then takes a write.
--restripe: the migration also changes the stripe size.
--control: no server dies.
"""

import os
import sys
import time

from fault_cluster import (
    IS_CONTROL,
    MIB,
    Cluster,
    call_with_timeout,
    generate_bytes,
    read_file,
    run_reproducer,
    write_file,
)


def run_scenario():
    cluster = Cluster("--servers", 3, "--mounts", 2, "--pool", "disk", "--capacity", "500M")
    cluster.run_command("server", "add", "--count", 2, "--pool", "flash", "--capacity", "500M").check_returncode()
    os.mkdir(f"{cluster.mounts[0]}/job")
    path, content = f"{cluster.mounts[0]}/job/data", generate_bytes(1, 8 * MIB)
    cluster.run_command("setstripe", "-p", "flash", path).check_returncode()
    write_file(path, content)
    if not IS_CONTROL:
        cluster.control_nodes("kill", "storage-4")
        time.sleep(2)
        cluster.run_command("server", "remove", "storage-4").check_returncode()
    assert read_file(f"{cluster.mounts[1]}/job/data") == content
    result = cluster.run_command("migrate", "-p", "disk", *(["-S", "1M"] if "--restripe" in sys.argv else []), path, timeout=30)
    write_outcome = call_with_timeout(lambda: os.write(os.open(path, os.O_WRONLY), b"x"), 10)[0]
    return result.returncode == 0 and write_outcome == "ok", (
        f"expected the file to move, actual: `migrate` exited with {result.returncode} ({result.stderr.strip()[-100:]}); "
        f"a write gives: {write_outcome}"
    )


run_reproducer(run_scenario)
