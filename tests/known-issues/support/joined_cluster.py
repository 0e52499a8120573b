"""A cluster made by `cluster create` and `join`, with one tmpfs per disk. Importing this module enters private namespaces."""

import atexit
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback

if os.environ.get("CASE_IN_NAMESPACE") != "1":
    os.environ["CASE_IN_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "-n", "-m", sys.executable, "-B", *sys.argv])
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)

MIB = 1 << 20
BINARY_PATH, SCRATCH_DIRECTORY = os.path.abspath(sys.argv[1]), os.path.abspath(sys.argv[2])
IS_CONTROL = "--control" in sys.argv
START_TIME = time.monotonic()
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def handle_exception(*exception):
    traceback.print_exception(*exception)
    atexit._run_exitfuncs()
    print(f"expected: a complete set-up; actual: {exception[1]!r}"[:400], flush=True)
    os._exit(2)


sys.excepthook = handle_exception


def finish_test(is_kept, expected, actual):
    atexit._run_exitfuncs()
    print(f"expected: {expected}; actual: {actual}", flush=True)
    os._exit(0 if is_kept else 1)


def log_message(*values):
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *values, flush=True)


def wait_until(predicate, timeout):
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if predicate():
            return True
        time.sleep(0.1)
    return False


def generate_bytes(seed, length):
    return random.Random(str(seed)).randbytes(length)


def write_file(path, content, offset=0, timeout=20):
    """Write and fsync in another process. Return "ok", or a description of the error or the timeout."""
    command = [
        "timeout",
        "-s",
        "KILL",
        str(timeout),
        "dd",
        f"of={path}",
        "bs=1M",
        "status=none",
        "iflag=fullblock",
        "oflag=seek_bytes",
        f"seek={offset}",
        "conv=notrunc,fsync",
    ]
    result = subprocess.run(command, input=content, capture_output=True, check=False)
    return "ok" if result.returncode == 0 else result.stderr.decode().strip().split(": ")[-1] or "timeout"


class Cluster:
    """Replica mN listens on 127.0.1.(N+1), and server sN on 127.0.2.(N+1). Everything is deleted at exit, or after `timeout` seconds."""

    def __init__(self, server_count=3, disk_count=1, replica_count=3, timeout=170, metadata_flags=(), get_server_flags=lambda index: ()):
        os.makedirs(SCRATCH_DIRECTORY, exist_ok=True)
        self.directory = tempfile.mkdtemp(prefix="joined-", dir=SCRATCH_DIRECTORY)
        os.chmod(self.directory, 0o755)
        self.processes, self.mount_points, self.metadata_flags = {}, [], metadata_flags
        atexit.register(self.delete_cluster)
        timer = threading.Timer(timeout, lambda: handle_exception(TimeoutError, TimeoutError(f"the test exceeded {timeout} s"), None))
        timer.daemon = True
        timer.start()
        addresses = ",".join(self.get_address(f"m{index}") for index in range(replica_count))
        self.check_command("cluster", "create", f"{self.directory}/admin", "--metadata", addresses)
        for index in range(replica_count):
            self.add_replica(f"m{index}", "--new-cluster")
        for index in range(server_count):
            self.add_server(f"s{index}", *get_server_flags(index), disk_count=disk_count)
        self.mount = self.add_client("c0")
        self.check_command("wait")

    def get_address(self, name):
        index = int(name[1:]) + 1
        return f"127.0.1.{index}:7400" if name[0] == "m" else f"127.0.2.{index}:7401"

    def run_command(self, *arguments, node="admin", timeout=60, is_quiet=False):
        command = [BINARY_PATH, "--cluster", f"{self.directory}/{node}", *map(str, arguments)]
        start_time = time.monotonic()
        result = subprocess.run(
            ["timeout", "--foreground", "-s", "KILL", str(timeout), *command], capture_output=True, text=True, errors="replace", check=False
        )
        if not is_quiet:
            text = f"$ {' '.join(command[3:])} -> {result.returncode} in {time.monotonic() - start_time:.1f} s\n"
            log_message((text + (result.stderr + result.stdout)[:2500]).replace(self.directory, "DIR").rstrip())
        return result

    def check_command(self, *arguments, **options):
        result = self.run_command(*arguments, **{"is_quiet": True, **options})
        if result.returncode != 0:
            raise RuntimeError(f"{arguments} exited with {result.returncode}: {(result.stdout + result.stderr)[-1500:]}")
        return result

    def query_json(self, *arguments):
        return json.loads(self.check_command(*arguments, "--json").stdout)

    def find_server(self, name):
        return next((server for server in self.query_json("server", "list") if server["name"] == name), {})

    def join_node(self, name, kind, *flags):
        issued_directory = f"{self.directory}/issued-{name}"
        self.check_command("credential", "issue", "--role", "client" if kind == "client" else "server", "--name", name, issued_directory)
        self.check_command("join", kind, "--from", issued_directory, *flags, node=name)

    def create_disk(self, name, size="1G"):
        """The tmpfs stays mounted at NAME.device, so that the disk keeps its data while it is unmounted."""
        path = f"{self.directory}/{name}"
        os.makedirs(path, exist_ok=True)
        os.makedirs(f"{path}.device", exist_ok=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size},mode=700", "none", f"{path}.device"], check=True)
        self.mount_points.append(f"{path}.device")
        return self.mount_disk(name)

    def mount_disk(self, name):
        path = f"{self.directory}/{name}"
        subprocess.run(["mount", "--bind", f"{path}.device", path], check=True)
        self.mount_points.append(path)
        return path

    def add_replica(self, name, *flags):
        self.join_node(
            name,
            "metadata",
            "--address",
            self.get_address(name),
            "--directory",
            self.create_disk(f"{name}-disk0"),
            *self.metadata_flags,
            *flags,
        )
        self.start_node(name)

    def add_server(self, name, *flags, disk_count=1, address=None):
        targets = [self.create_disk(f"{name}-disk{index}") for index in range(disk_count)]
        self.join_node(name, "server", "--address", address or self.get_address(name), *flags, "--target", *targets)
        self.start_node(name)
        assert wait_until(lambda: self.find_server(name).get("is_up"), 30), f"server {name} did not register"

    def add_client(self, name, *flags):
        path = f"{self.directory}/mnt-{name}"
        self.join_node(name, "client", path, *flags)
        self.start_node(name)
        self.mount_points.append(path)
        assert wait_until(lambda: f" {path} " in open("/proc/self/mounts").read(), 20), f"{path} was not mounted"  # noqa: SIM115
        return path

    def configure_tier(self, name="tier"):
        os.makedirs(f"{self.directory}/{name}", exist_ok=True)
        self.check_command("tier", "configure", f"{self.directory}/{name}")
        return f"{self.directory}/{name}"

    def start_node(self, name, *flags):
        command = {"m": ["metadata", "run"], "s": ["server", "run"], "c": ["mount"]}[name[0]]
        with open(f"{self.directory}/{name}.log", "a") as log_file:
            self.processes[name] = subprocess.Popen(
                [BINARY_PATH, "--cluster", f"{self.directory}/{name}", *command, *flags],
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
            )

    def stop_node(self, name, signal_number=signal.SIGTERM):
        process = self.processes[name]
        process.send_signal(signal_number)
        process.wait(30)
        del self.processes[name]

    def delete_cluster(self):
        for process in self.processes.values():
            process.kill()
        if log_directory := os.environ.get("CASE_LOG_DIRECTORY"):
            os.makedirs(log_directory, exist_ok=True)
            for name in os.listdir(self.directory):
                if name.endswith(".log"):
                    shutil.copy(f"{self.directory}/{name}", log_directory)
        for path in reversed(self.mount_points):
            subprocess.run(["timeout", "-s", "KILL", "5", "umount", "-l", "-c", path], capture_output=True, check=False)
        subprocess.run(["timeout", "-s", "KILL", "30", "rm", "-rf", "--one-file-system", self.directory], check=False)
