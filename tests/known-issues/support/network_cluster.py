"""A stripefs cluster with one network namespace per node, and its faults. Reads BINARY and SCRATCH_DIRECTORY from sys.argv.

Nodes are m0.. (metadata), s0.. (storage; the name gives the server ID) and c0.. (mounts). All addresses are on a private bridge.
"""

import contextlib
import ctypes
import glob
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

KIB, MIB = 1 << 10, 1 << 20
BINARY_PATH, SCRATCH_DIRECTORY = os.path.abspath(sys.argv[1]), os.path.abspath(sys.argv[2])
SOURCE_DIRECTORY = os.path.dirname(os.path.abspath(__file__))
IS_CONTROL = "--control" in sys.argv
START_TIME = time.monotonic()


def log_message(*values):
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *values, flush=True)


def run_shell(command):
    return subprocess.run(command, shell=True, check=True, stdout=subprocess.PIPE, text=True, timeout=60).stdout


def run_in_namespaces(main_function, timeout=170):
    """Runs main_function in new network, mount and PID namespaces, and exits with its result, or with 2 after an exception or timeout."""
    if "CASE_DIRECTORY" not in os.environ:
        os.makedirs(SCRATCH_DIRECTORY, exist_ok=True)
        directory = tempfile.mkdtemp(prefix="network-", dir=SCRATCH_DIRECTORY)
        command = ["timeout", "-s", "KILL", str(timeout), "unshare", "-n", "-m", "-p", "--kill-child", "--mount-proc", sys.executable]
        status = subprocess.run(command + sys.argv, env={**os.environ, "CASE_DIRECTORY": directory}, check=False).returncode
        shutil.rmtree(directory, ignore_errors=True)
        sys.exit(status if status in (0, 1) else 2)
    status = 2
    try:
        status = main_function()
    except BaseException:  # noqa: BLE001
        traceback.print_exc()
        print("expected: a working set-up; actual: the exception above")
    sys.stdout.flush()
    for line in open("/proc/self/mounts"):  # MNT_FORCE | MNT_DETACH aborts the FUSE connection, which ends hung calls.  # noqa: SIM115
        if line.split()[1].startswith(os.environ["CASE_DIRECTORY"] + "/mnt/"):
            ctypes.CDLL(None).umount2(line.split()[1].encode(), 3)
    os._exit(status)  # The exit of process 1 ends all processes of this PID namespace.


def load_io_library():
    path = os.environ["CASE_DIRECTORY"] + "/asynchronous_io.so"
    run_shell(f"gcc -O2 -shared -fPIC -o {path} {SOURCE_DIRECTORY}/asynchronous_io.c -laio -luring")
    library = ctypes.CDLL(path)
    for function in library.run_aio, library.run_uring:
        function.argtypes = [ctypes.c_int, ctypes.c_int, ctypes.c_void_p, ctypes.c_long, ctypes.c_long, ctypes.c_int]
        function.restype = ctypes.c_long
    library.copy_guarded.argtypes, library.copy_guarded.restype = [ctypes.c_void_p, ctypes.c_void_p, ctypes.c_long], ctypes.c_long
    return library


class NetworkCluster:
    def __init__(self, server_count=8, mount_count=2, metadata_count=3, soft_mounts=(), log_directory=None, size="8g", server_keys=""):
        self.directory = os.environ["CASE_DIRECTORY"]
        self.log_directory = log_directory or os.environ.get("CASE_LOG_DIRECTORY") or f"{self.directory}/log"
        self.replicas = [f"m{index}" for index in range(metadata_count)]
        self.servers = [f"s{index}" for index in range(server_count)]
        self.clients = [f"c{index}" for index in range(mount_count)]
        self.mounts = [f"{self.directory}/mnt/{index}" for index in range(mount_count)]
        self.processes = {}
        run_shell(
            f"mount -t tmpfs -o size={size} tmpfs {self.directory} && mount -t tmpfs tmpfs /run && ip link set lo up && "
            "ip link add br0 address 02:00:00:00:00:01 type bridge && ip addr add 192.0.2.1/24 dev br0 && ip link set br0 up && "
            f"mkdir -p {self.log_directory} && gcc -O2 -o {self.directory}/delay_relay {SOURCE_DIRECTORY}/delay_relay.c"
        )
        addresses = ",".join(self.get_address(node) for node in self.replicas)
        self.run_checked("cluster", "create", f"{self.directory}/admin", "--metadata", addresses)
        for node in self.replicas + self.servers + self.clients:
            address, directory = self.get_address(node), f"{self.directory}/{node}"
            run_shell(
                f"ip netns add {node} && ip link add v{node} type veth peer name eth0 netns {node} && "
                f"ip link set v{node} master br0 up && ip -n {node} addr add {address}/24 dev eth0 && "
                f"ip -n {node} link set eth0 up && ip -n {node} link set lo up"
            )
            self.run_checked("credential", "issue", "--role", "client" if node[0] == "c" else "server", "--name", node, directory)
            text = f'\n[process]\nthread_count = {4 if node[0] == "c" else 2}\npid_file = "pid"\nmetrics_address = "{address}:9700"\n'
            if node[0] == "m":
                text += f'[metadata]\naddress = "{address}:7400"\ndirectory = "data"\nsquash_root = false\ndefault_tier = "../tier"\n'
            elif node[0] == "s":
                text += f'[server]\naddress = "{address}:7401"\ntargets = ["data"]\n{server_keys}\n'
            else:
                text += f'[mount]\nmount_point = "{self.mounts[int(node[1:])]}"\n'
                text += 'options = ["soft"]\n' if int(node[1:]) in soft_mounts else ""
                os.makedirs(self.mounts[int(node[1:])])
            with open(f"{directory}/stripefs.toml", "a") as file:
                file.write(text)
            os.makedirs(f"{directory}/data")
            if node[0] == "m":
                run_shell(f"nsenter --net=/run/netns/{node} {BINARY_PATH} --cluster {directory} metadata format 2>&1")
        os.makedirs(f"{self.directory}/tier", exist_ok=True)
        for node in self.replicas + self.servers + self.clients:
            self.start_node(node)
            if node[0] != "m":
                self.wait_until_ready(node)
        self.run_checked("wait", "--timeout", 40)

    @staticmethod
    def get_address(node):
        return f"192.0.2.{ {'m': 10, 's': 20, 'c': 100}[node[0]] + int(node[1:]) }"

    def start_node(self, node, binary_path=BINARY_PATH):
        arguments = {"m": ["metadata", "run"], "s": ["server", "run"], "c": ["mount"]}[node[0]]
        with open(f"{self.log_directory}/{node}.log", "a") as log_file:
            command = ["nsenter", f"--net=/run/netns/{node}", binary_path, "--cluster", f"{self.directory}/{node}", *arguments]
            self.processes[node] = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file)

    def wait_until_ready(self, node):
        for _ in range(800):
            with contextlib.suppress(OSError):
                if open(f"{self.directory}/{node}/pid").read().strip() == str(self.processes[node].pid):  # noqa: SIM115
                    return
            time.sleep(0.05)
        raise TimeoutError(f"node {node} is not ready after 40 s: " + open(f"{self.log_directory}/{node}.log").read()[-600:])  # noqa: SIM115

    def stop_node(self, node, signal_number=signal.SIGKILL):
        self.processes[node].send_signal(signal_number)
        self.processes[node].wait(30)

    def run_command(self, *arguments, timeout=60):
        command = ["timeout", "-s", "KILL", str(timeout), BINARY_PATH, "--cluster", f"{self.directory}/admin", *map(str, arguments)]
        return subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True, errors="replace", check=False)

    def run_checked(self, *arguments, timeout=60):
        result = self.run_command(*arguments, timeout=timeout)
        if result.returncode:
            raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stdout}{result.stderr}")
        return result.stdout

    def get_status(self):
        return json.loads(self.run_checked("status", "--json"))

    def find_leader(self):
        while True:
            status = json.loads(self.run_command("status", "--json").stdout or "{}")
            addresses = [replica["address"] for replica in status.get("metadata_replicas", []) if replica["role"] == "leader"]
            if len(addresses) == 1:
                return next(node for node in self.replicas if addresses[0].startswith(f"{self.get_address(node)}:"))

    def corrupt_block(self, node, content):
        """Overwrites the start of content in the segments of the server node."""
        for path in glob.glob(f"{self.directory}/{node}/data/segment-*"):
            with contextlib.suppress(FileNotFoundError), open(path, "r+b") as file:
                if (offset := file.read().find(content)) >= 0:
                    os.pwrite(file.fileno(), b"corrupt", offset)

    def get_layout(self, path):
        return json.loads(self.run_checked("getstripe", "--json", f"stripefs:/{path}"))

    def get_replica_nodes(self, path, object_index=0):
        """Returns the servers of one object of the first component, with the primary first."""
        replicas = self.get_layout(path)["components"][0]["objects"][object_index]["replicas"]
        return [f"s{replica['server']}" for replica in sorted(replicas, key=lambda replica: replica["role"] != "primary")]

    @contextlib.contextmanager
    def filter_packets(self, node, peers=(), directions=("input", "output"), rule="drop"):
        """Applies an nftables rule to the packets between node and peers (default: all) at their receivers, so senders get no error."""
        address, peer_set = self.get_address(node), ", ".join(map(self.get_address, peers)) or "192.0.2.0/24"
        matches = {"input": f"ip daddr {address} ip saddr {{ {peer_set} }}", "output": f"ip saddr {address} ip daddr {{ {peer_set} }}"}
        receivers = ([node] if "input" in directions else []) + (list(peers or self.processes) if "output" in directions else [])
        table, rules = f"fault{time.monotonic_ns()}", "".join(f"{matches[direction]} {rule}\n" for direction in directions)
        text = f"table ip {table} {{\nchain input {{\ntype filter hook input priority 0\n{rules}}}\n}}\n"
        self.apply_rules(set(receivers), text)
        try:
            yield
        finally:
            self.apply_rules(set(receivers), f"delete table ip {table}\n")

    def apply_rules(self, nodes, text):
        with tempfile.NamedTemporaryFile("w", dir=self.directory) as file:
            file.write(text)
            file.flush()
            processes = [subprocess.Popen(["nsenter", f"--net=/run/netns/{node}", "nft", "-f", file.name]) for node in nodes]
            if any([process.wait() for process in processes]):  # noqa: C419
                raise RuntimeError(f"nft refused the rules {text!r}")

    @contextlib.contextmanager
    def delay_link(self, node, delay_ms, peers=()):
        """Delays every packet between node and its one peer (default: all) by delay_ms, so the round trip takes twice that."""
        command = [f"{self.directory}/delay_relay", f"ta{node}", f"tb{node}", str(delay_ms), *map(self.get_address, peers)]
        relay = subprocess.Popen(command, stdout=subprocess.PIPE)
        relay.stdout.readline()
        run_shell(
            f"ip link add br{node} up type bridge && ip link set ta{node} master br{node} txqueuelen 10000 up && "
            f"ip link set tb{node} master br0 txqueuelen 10000 up && ip link set v{node} master br{node}"
        )
        try:
            yield
        finally:
            run_shell(f"ip link set tb{node} nomaster && ip link set v{node} master br0 && ip link del br{node}")
            relay.kill()
            relay.wait()


class Probe:
    """Repeats function in a thread, at most call_limit times, and records (start, seconds, error) for each call."""

    def __init__(self, function, interval=0.05, call_limit=20000):
        self.calls, self.pending_start, self.is_stopped = [], None, False
        self.thread = threading.Thread(target=self.run_calls, args=(function, interval, call_limit), daemon=True)
        self.thread.start()

    def run_calls(self, function, interval, call_limit):
        while not self.is_stopped and len(self.calls) < call_limit:
            self.pending_start, error = time.monotonic(), None
            try:
                function()
            except Exception as exception:  # noqa: BLE001
                error = exception
            self.calls.append((self.pending_start, time.monotonic() - self.pending_start, error))
            self.pending_start = None
            time.sleep(interval)

    def get_longest_seconds(self, since=0):
        pending_start = self.pending_start
        durations = [seconds for start, seconds, _ in list(self.calls) if start + seconds >= since]
        return round(max(durations + [time.monotonic() - pending_start if pending_start else 0]), 1)

    def get_errors(self, since=0):
        return [error for start, seconds, error in list(self.calls) if error and start + seconds >= since]
