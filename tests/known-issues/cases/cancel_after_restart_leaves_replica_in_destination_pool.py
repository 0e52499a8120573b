"""A migration that is cancelled after the restart of a source server leaves that server's replica in the destination pool.

Steps: a file in pool a is migrated to pool b, and that migration is paused. One source server is restarted (--control: none is), and the
migration is cancelled. Expected: all replicas are in pool a.
"""

import json
import os
import time

from fault_cluster import IS_CONTROL, Cluster, run_reproducer, write_file


def run_scenario():
    cluster = Cluster("--servers", 2, "--mounts", 1, "--capacity", "400M")

    def run_checked(*arguments):
        result = cluster.run_command(*arguments, is_quiet=True)
        result.check_returncode()
        return result.stdout

    def list_servers():
        (stored_object,) = json.loads(run_checked("getstripe", "--json", "stripefs:/file"))["components"][0]["objects"]
        return [replica["server"] for replica in stored_object["replicas"]]

    for pool in "ab":
        run_checked("server", "add", "--count", 3, "--pool", pool)
    run_checked("wait")
    servers = {server["id"]: server for server in json.loads(run_checked("status", "--json"))["servers"]}
    run_checked("setstripe", "-c", 1, "-N", 2, "-p", "a", "stripefs:/file")
    write_file(f"{cluster.mounts[0]}/file", os.urandom(60 << 20))
    source = servers[list_servers()[0]]["name"]
    run_checked("migrate", "--detach", "-p", "b", "-W", 1, "stripefs:/file")
    for _ in range(200):
        if len(list_servers()) == 4:
            break
        time.sleep(0.1)
    run_checked("migration", "pause", 1)
    if not IS_CONTROL:
        cluster.control_nodes("stop", source)
        # This write returns only after the failover.
        with open(f"{cluster.mounts[0]}/file", "r+b") as file:
            file.write(b"new")
        cluster.control_nodes("start", source)
    run_checked("migration", "cancel", 1)
    cluster.run_command("wait", "--timeout", 30)
    for _ in range(10):
        time.sleep(1)
        if (pools := sorted({servers[server]["pool"] for server in list_servers()})) == ["a"]:
            break
    return pools == ["a"], f"the pools of the replicas: expected: ['a']; actual: {pools}"


run_reproducer(run_scenario)
