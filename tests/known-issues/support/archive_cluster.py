"""Helpers for the archive tier. Importing this module enters private namespaces."""

import os
import subprocess
import sys
import traceback

from local_cluster import Cluster

if not os.environ.get("CASE_NAMESPACE"):
    os.environ["CASE_NAMESPACE"] = "1"
    for variable in [name for name in os.environ if name.lower().endswith("_proxy")]:
        del os.environ[variable]
    os.execvp("unshare", ["unshare", "-n", "-m", sys.executable, *sys.argv])
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


IS_CONTROL = "--control" in sys.argv


def run_test(test, *cluster_flags):
    """Run `test(cluster)`, which returns (is_passed, summary). Print the summary last, and exit with 0, 1 or 2."""
    cluster = None
    try:
        cluster = ArchiveCluster(*cluster_flags)
        is_passed, summary = test(cluster)
        status = 0 if is_passed else 1
    except Exception as error:  # noqa: BLE001
        traceback.print_exc()
        status, summary = 2, f"expected a successful set-up, actual {error!r}"
    if cluster:
        cluster.stop_cluster()
    print(summary, flush=True)
    os._exit(status)


class ArchiveCluster(Cluster):
    children = []  # noqa: RUF012

    def check_command(self, *arguments, **options):
        result = self.run_command(*arguments, **options)
        result.check_returncode()
        return result

    def release_file(self, path):
        self.check_command("archive", path)
        self.check_command("release", path)

    def stop_cluster(self):
        for child in self.children:
            child.kill()
        super().stop_cluster()
        subprocess.run(["timeout", "-s", "KILL", "20", "rm", "-rf", "--one-file-system", self.directory], check=False)
