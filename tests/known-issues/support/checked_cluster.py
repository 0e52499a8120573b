"""A local cluster whose commands raise on failure. Importing this module enters private namespaces."""

import os
import subprocess
import sys

if os.environ.get("CASE_NAMESPACE") != "1":
    os.environ["CASE_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "-n", "-m", sys.executable, *sys.argv])
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)

import atexit
import json
import shutil
import traceback

import local_cluster

IS_CONTROL = "--control" in sys.argv


class TestCluster(local_cluster.Cluster):
    """A cluster whose teardown sends SIGKILL to its own processes, so that a hung call cannot block it."""

    def run_checked(self, *arguments, timeout=60, is_quiet=True):
        result = self.run_command(*arguments, timeout=timeout, is_quiet=is_quiet)
        if result.returncode != 0:
            raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stdout}{result.stderr}")
        return result.stdout

    def start_migration(self, path, *flags):
        return json.loads(self.run_checked("migrate", "--detach", "--json", *flags, path))["id"]

    def get_migration(self, migration_id):
        return json.loads(self.run_checked("migration", "list", "--json", migration_id))[0]

    def stop_cluster(self):
        if os.getpid() != MAIN_PROCESS_ID or not os.path.exists(self.directory):
            return
        try:
            names = [name for name, process_id in self.get_process_ids().items() if process_id]
            self.run_command("cluster", "kill", *names, timeout=20, is_quiet=True)
        except Exception:  # noqa: BLE001, S110
            pass
        if os.environ.get("CASE_LOG_DIRECTORY"):
            shutil.copytree(f"{self.directory}/log", os.environ["CASE_LOG_DIRECTORY"], dirs_exist_ok=True)
        self.run_command("cluster", "down", self.directory, "--delete-data", timeout=30, is_quiet=True)
        for mount in self.mounts:
            subprocess.run(["umount", "-l", mount], capture_output=True, check=False)
        shutil.rmtree(self.directory, ignore_errors=True)


MAIN_PROCESS_ID = os.getpid()


def run_test(test_function):
    """`test_function` returns (is_promise_kept, expected, actual). An exception is a set-up failure."""
    try:
        is_promise_kept, expected, actual = test_function()
        exit_status = 0 if is_promise_kept else 1
    except Exception as error:  # noqa: BLE001
        traceback.print_exc()
        exit_status, expected, actual = 2, "a successful set-up", repr(error)[:300]
    atexit._run_exitfuncs()
    print(f"expected: {expected}; actual: {actual}", flush=True)
    os._exit(exit_status)
