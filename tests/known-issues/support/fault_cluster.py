"""A local cluster in private namespaces, for faults of servers."""

import ctypes
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback

BINARY_PATH, SCRATCH_DIRECTORY = os.path.abspath(sys.argv[1]), os.path.abspath(sys.argv[2])
IS_CONTROL = "--control" in sys.argv
START_TIME = time.monotonic()
CLEANUP_ACTIONS = []
MNT_FORCE, MNT_DETACH = 1, 2


def log_message(*values):
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *values, flush=True)


def run_program(*arguments):
    return subprocess.run(list(map(str, arguments)), check=True, capture_output=True, text=True, timeout=60).stdout.strip()


def call_with_timeout(function, timeout):
    """Return ("ok", value), ("error", exception) or ("timeout", None), followed by the elapsed seconds."""
    result = [("timeout", None)]

    def run_function():
        try:
            result[0] = ("ok", function())
        except Exception as error:  # noqa: BLE001
            result[0] = ("error", error)

    start_time = time.monotonic()
    thread = threading.Thread(target=run_function, daemon=True)
    thread.start()
    thread.join(timeout)
    return (*result[0], round(time.monotonic() - start_time, 2))


def write_file(path, content):
    with open(path, "wb") as file:
        file.write(content)
        file.flush()
        os.fsync(file.fileno())


def get_work_directory():
    return os.environ["CASE_WORK_DIRECTORY"]


def run_reproducer(run_scenario, timeout=170):
    """Run `run_scenario` in private network and mount namespaces, on a private tmpfs. It returns (has_passed, summary)."""
    if "CASE_WORK_DIRECTORY" not in os.environ:
        os.makedirs(SCRATCH_DIRECTORY, exist_ok=True)
        directory = tempfile.mkdtemp(prefix="run-", dir=SCRATCH_DIRECTORY)
        environment = {**os.environ, "CASE_WORK_DIRECTORY": directory}
        child = subprocess.Popen(["unshare", "-n", "-m", sys.executable, *sys.argv], env=environment)
        signal.signal(signal.SIGTERM, lambda *_: child.terminate())
        exit_status = child.wait()
        shutil.rmtree(directory, ignore_errors=True)
        sys.exit(exit_status if exit_status in (0, 1) else 2)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    exit_status, summary = 2, "expected the set-up to succeed, actual: it failed"
    try:
        run_program("ip", "link", "set", "lo", "up")
        run_program("mount", "-t", "tmpfs", "-o", "size=8g", "tmpfs", get_work_directory())
        os.makedirs(get_counter_directory(), mode=0o700, exist_ok=True)
        run_program("mount", "-t", "tmpfs", "-o", "mode=700", "tmpfs", get_counter_directory())
        outcome, value, _ = call_with_timeout(run_scenario, timeout)
        if outcome == "ok":
            exit_status, summary = int(not value[0]), value[1]
        elif outcome == "error":
            traceback.print_exception(value)
            print(getattr(value, "stderr", ""))
        else:
            summary = f"expected the scenario to end within {timeout} s, actual: it timed out"
    finally:
        for action in reversed(CLEANUP_ACTIONS):
            call_with_timeout(action, 30)
        print(summary, flush=True)
        os._exit(exit_status)


def get_counter_directory():
    return f"/dev/shm/stripefs-counters-{os.geteuid()}"


class Cluster:
    """A local cluster in the work directory, whose processes are killed at exit."""

    def __init__(self, *flags):
        self.directory = tempfile.mkdtemp(prefix="cluster-", dir=get_work_directory())
        CLEANUP_ACTIONS.insert(0, self.stop_cluster)
        self.run_command("cluster", "up", self.directory, *flags, is_quiet=True).check_returncode()
        self.mounts = [f"{self.directory}/mnt/{index}" for index in range(8)]

    def run_command(self, *arguments, timeout=60, is_quiet=False):
        command = [BINARY_PATH, "--cluster", self.directory, *map(str, arguments)]
        start_time = time.monotonic()
        result = subprocess.run(
            ["timeout", "-s", "KILL", str(timeout), *command], capture_output=True, text=True, errors="replace", check=False
        )
        if not is_quiet:
            heading = f"$ {' '.join(command[3:])} -> {result.returncode} in {time.monotonic() - start_time:.1f} s"
            log_message(f"{heading}\n{(result.stdout + result.stderr)[:2500]}".replace(self.directory, "DIR").rstrip())
        return result

    def control_nodes(self, action, *names):
        self.run_command("cluster", action, *names, is_quiet=True).check_returncode()

    def get_process_ids(self):
        nodes = json.loads(self.run_command("cluster", "list", "--json", is_quiet=True).stdout)
        return {node["name"]: node["pid"] for node in nodes}

    def stop_cluster(self):
        # Without a child process, whose exec would wait for the flush of inherited descriptors on a hung mount.
        for name in os.listdir(f"{self.directory}/mnt"):
            ctypes.CDLL(None).umount2(f"{self.directory}/mnt/{name}".encode(), MNT_FORCE | MNT_DETACH)
        if log_directory := os.environ.get("CASE_LOG_DIRECTORY"):
            subprocess.run(
                f"mkdir -p {log_directory}; cd {self.directory}; cp --parents */*.log */log {log_directory}",
                shell=True,
                capture_output=True,
                check=False,
            )
        for name, process_id in self.get_process_ids().items():
            if process_id:
                os.kill(process_id, signal.SIGTERM if name.startswith("mount") else signal.SIGKILL)
        self.run_command("cluster", "down", self.directory, timeout=20, is_quiet=True)
