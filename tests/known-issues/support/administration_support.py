"""Helpers for cases that run administrative commands. Importing this module enters private network and mount namespaces."""

import os
import subprocess
import sys
import traceback

if os.environ.get("CASE_HAS_NAMESPACES") != "1":
    os.environ["CASE_HAS_NAMESPACES"] = "1"
    os.execvp("unshare", ["unshare", "-n", "-m", sys.executable, *sys.argv])
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


IS_CONTROL = "--control" in sys.argv[3:]


def run_checked(cluster, *arguments, **options):
    """Run a command that the set-up needs, and raise if it fails."""
    result = cluster.run_command(*arguments, **options)
    if result.returncode != 0:
        raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stderr}")
    return result


def run_main(function):
    """Exit with 0 or 1 for the result (is_kept, summary) of function, and with 2 if it raises."""
    try:
        is_kept, summary = function()
    except Exception:  # noqa: BLE001
        traceback.print_exc()
        print("expected a complete set-up, actual an exception", flush=True)
        sys.exit(2)
    print(summary, flush=True)
    sys.exit(0 if is_kept else 1)
