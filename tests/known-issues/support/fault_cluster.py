"""A local cluster in private namespaces, for faults of servers and disks."""

import ctypes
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

KIB, MIB, GIB = 1 << 10, 1 << 20, 1 << 30
BINARY_PATH, SCRATCH_DIRECTORY = os.path.abspath(sys.argv[1]), os.path.abspath(sys.argv[2])
IS_CONTROL = "--control" in sys.argv
START_TIME = time.monotonic()
CLEANUP_ACTIONS = []
MNT_FORCE, MNT_DETACH = 1, 2


def log_message(*values):
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *values, flush=True)


def run_program(*arguments):
    return subprocess.run(list(map(str, arguments)), check=True, capture_output=True, text=True, timeout=60).stdout.strip()


def wait_until(predicate, timeout):
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if predicate():
            return True
        time.sleep(0.2)
    return False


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


def generate_bytes(seed, length):
    return random.Random(str(seed)).randbytes(length)


def write_file(path, content):
    with open(path, "wb") as file:
        file.write(content)
        file.flush()
        os.fsync(file.fileno())


def read_file(path):
    with open(path, "rb") as file:
        return file.read()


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

    def get_status(self):
        return json.loads(self.run_command("status", "--json", is_quiet=True).stdout)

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

    def get_target_directory(self, server_index, target_index=0):
        return f"{self.directory}/nodes/storage-{server_index}/data/{target_index}"

    def read_log(self, name):
        return read_file(f"{self.directory}/log/{name}.log").decode(errors="replace")

    def list_health_codes(self):
        return [check["code"] for check in self.get_status()["health"]["checks"]]

    def find_leader(self):
        address = next(replica["address"] for replica in self.get_status()["metadata_replicas"] if replica["role"] == "leader")
        lines = self.run_command("cluster", "list", is_quiet=True).stdout.splitlines()
        return next(line.split()[0] for line in lines if line.endswith(address))


class FaultDisk:
    """ext4 on a loop device over fault_disk.c. It is mounted at `directory`, and takes over that directory's files."""

    HEALTHY, HUNG, FAILING, POWERED_OFF, HUNG_FROM_NEXT_READ, FAILING_READS, SEEKING = range(7)

    def __init__(self, directory, size=512 * MIB, file_system="ext4"):
        program = f"{get_work_directory()}/fault_disk"
        if not os.path.exists(program):
            source = os.path.join(os.path.dirname(os.path.abspath(__file__)), "fault_disk.c")
            run_program("gcc", "-O2", "-o", program, source, *run_program("pkg-config", "--cflags", "--libs", "fuse3").split())
        self.directory, self.base = directory, tempfile.mkdtemp(prefix="disk-", dir=get_work_directory())
        os.mkdir(f"{self.base}/fuse")
        write_file(f"{self.base}/control", b"\0")
        self.process = subprocess.Popen([program, str(size), f"{self.base}/control", f"{self.base}/fuse"])
        assert wait_until(lambda: os.path.exists(f"{self.base}/fuse/disk"), 5), "the FUSE disk did not start"
        self.device = run_program("losetup", "-f", "--show", f"{self.base}/fuse/disk")
        CLEANUP_ACTIONS.insert(0, self.remove_disk)
        CLEANUP_ACTIONS.append(lambda: self.set_mode(self.HEALTHY))
        flags = ["-b", 4096, "-m", 0, "-N", 4096, "-J", "size=16", "-E", "nodiscard"] if file_system == "ext4" else ["-K"]
        run_program(f"mkfs.{file_system}", "-q", *flags, self.device)
        os.rename(directory, f"{self.base}/original")
        os.mkdir(directory)
        self.mount_disk()
        run_program("cp", "-a", f"{self.base}/original/.", directory)
        run_program("sync", "-f", directory)

    def set_mode(self, mode):
        with open(f"{self.base}/control", "r+b") as file:
            file.write(bytes([mode]))

    def mount_disk(self):
        run_program("mount", self.device, self.directory)

    def evict_cache(self, name_prefix="", subdirectory=""):
        """Evict this disk's files from the page cache, as memory pressure does with data that was written long ago."""
        for directory, _, names in os.walk(f"{self.directory}/{subdirectory}"):
            for name in (name for name in names if name.startswith(name_prefix)):
                descriptor = os.open(f"{directory}/{name}", os.O_RDONLY)
                os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
                os.close(descriptor)

    def remove_disk(self):
        if subprocess.run(["umount", self.directory], capture_output=True, check=False).returncode:
            subprocess.run(["umount", "-l", self.directory], capture_output=True, check=False)
        subprocess.run(["losetup", "-d", self.device], capture_output=True, check=False)
        self.process.kill()
