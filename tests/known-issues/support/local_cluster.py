"""A local cluster and general helpers. Reads BINARY and SCRATCH_DIRECTORY from sys.argv."""

import atexit
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import time

KIB, MIB = 1 << 10, 1 << 20
BINARY_PATH, SCRATCH_DIRECTORY = os.path.abspath(sys.argv[1]), os.path.abspath(sys.argv[2])
START_TIME = time.monotonic()
signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))


def log_message(*values):
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *values, flush=True)


def generate_bytes(seed, length):
    return random.Random(str(seed)).randbytes(length)


def write_file(path, content):
    with open(path, "wb") as file:
        file.write(content)


class Cluster:
    """A local cluster in a new subdirectory of SCRATCH_DIRECTORY, which is stopped at exit."""

    def __init__(self, *flags):
        os.makedirs(SCRATCH_DIRECTORY, exist_ok=True)
        self.directory = tempfile.mkdtemp(prefix="cluster-", dir=SCRATCH_DIRECTORY)
        atexit.register(self.stop_cluster)
        self.run_command("cluster", "up", self.directory, *flags).check_returncode()
        self.mounts = [f"{self.directory}/mnt/{index}" for index in range(4)]

    def run_command(self, *arguments, timeout=60, is_quiet=False):
        command = [BINARY_PATH, "--cluster", self.directory, *map(str, arguments)]
        start_time = time.monotonic()
        result = subprocess.run(
            ["timeout", "-s", "KILL", str(timeout), *command], capture_output=True, text=True, errors="replace", check=False
        )
        if not is_quiet:
            text = f"$ {' '.join(command[3:])[:200]} -> {result.returncode} in {time.monotonic() - start_time:.1f} s\n{(result.stdout + result.stderr)[:2500]}"
            log_message(text.replace(self.directory, "DIR").rstrip())
        return result

    def get_status(self):
        return json.loads(self.run_command("status", "--json", is_quiet=True).stdout)

    def stop_cluster(self):
        self.run_command("cluster", "down", self.directory, "--delete-data", timeout=120, is_quiet=True)
