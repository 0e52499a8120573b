#!/usr/bin/env python3
"""Runs this machine's part of a cluster test on separate machines. See README.md."""

import argparse
import json
import os
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

from machine_load import Load
from machine_report import build_report
from machine_samples import record_samples
from machine_settings import (
    METADATA_PORT,
    STORAGE_PORT,
    Machine,
    run_command,
    wait_until,
)
from machine_timeline import print_timeline

MOUNT_START_TIMEOUT_S = 120
NETWORK_TEST_PORT = 7402


def create_credentials(machine: Machine) -> None:
    directory = machine.arguments.credential_directory
    addresses = [f"{machine.get_host(index)}:{METADATA_PORT}" for index in range(machine.arguments.metadata_count)]
    run_command(machine.binary, "cluster", "create", directory / "admin", "--metadata", ",".join(addresses))
    for role in ("server", "client"):
        machine.run_administration("credential", "issue", "--role", role, "--name", role, directory / role)


def build_node_command(machine: Machine, role: str, *arguments: str | Path) -> list[str | Path]:
    return [machine.binary, "--cluster", machine.install_credential(role), *arguments]


def start_node(machine: Machine, name: str, command: list[str | Path]) -> None:
    """Does nothing if the node `name` runs."""
    if machine.find_process_id(name) is None:
        with (machine.output_directory / "nodes.log").open("a") as log_file:
            subprocess.Popen(
                [*command, "--pid-file", machine.get_pid_path(name)],
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                start_new_session=True,
            )


def start_metadata(machine: Machine) -> None:
    directory = machine.data_directory / "metadata"
    options: list[str | Path] = ["--address", f"{machine.host}:{METADATA_PORT}", "--directory", directory]
    # A replica that replaces a lost machine must not be formatted.
    if machine.arguments.new_cluster and not directory.exists():
        directory.mkdir()
        run_command(*build_node_command(machine, "server", "metadata", "format", *options))
    directory.mkdir(exist_ok=True)
    command = build_node_command(machine, "server", "metadata", "run", *options, "--squash-root", "false")
    start_node(machine, "metadata", command)


def start_storage(machine: Machine) -> None:
    targets = [machine.data_directory / f"target-{index}" for index in range(machine.arguments.target_count)]
    for target in targets:
        target.mkdir(exist_ok=True)
    rack = f"rack-{machine.index % machine.arguments.rack_count}"
    command = build_node_command(machine, "server", "server", "run", "--address", f"{machine.host}:{STORAGE_PORT}")
    start_node(machine, "storage", [*command, "--name", machine.host, "--failure-domain", rack, "--target", *targets])


def start_mounts(machine: Machine) -> None:
    start_time = time.monotonic()
    mounts = machine.list_mounts()
    for mount in mounts:
        if machine.find_process_id(mount.name) is None:
            detach_mount(mount)
        mount.mkdir(parents=True, exist_ok=True)
        threads = str(machine.arguments.mount_thread_count)
        start_node(machine, mount.name, build_node_command(machine, "client", "mount", mount, "--threads", threads))
    wait_until(lambda: all(map(os.path.ismount, mounts)), MOUNT_START_TIMEOUT_S, "the mounts")
    print(json.dumps({"mount_count": len(mounts), "start_s": round(time.monotonic() - start_time, 2)}))


def detach_mount(mount: Path) -> None:
    subprocess.run(["umount", "--internal-only", "--lazy", mount], stderr=subprocess.DEVNULL, check=False)


def stop_nodes(machine: Machine) -> None:
    names = [path.stem for path in (machine.data_directory / "pids").glob("*.pid")]
    for name in names:
        if (process_id := machine.find_process_id(name)) is not None:
            os.killpg(process_id, signal.SIGKILL if machine.arguments.force else signal.SIGTERM)
    wait_until(lambda: all(machine.find_process_id(name) is None for name in names), 60, "the exit of the nodes")


def is_leader(machine: Machine) -> bool:
    replicas = json.loads(machine.run_administration("status", "--json", checks=False))["metadata_replicas"]
    address = f"{socket.gethostbyname(machine.host)}:{METADATA_PORT}"
    return any(replica["role"] == "leader" and replica["address"] == address for replica in replicas)


def measure_network(machine: Machine) -> None:
    """Sends plain TCP from all clients to the first `--receiver-count` servers."""
    arguments = machine.arguments
    receiver_index = machine.index - arguments.metadata_count
    if machine.role == "client":
        part = machine.client_index
    elif 0 <= receiver_index < arguments.receiver_count:
        part = arguments.client_count + receiver_index
    else:
        return
    options = {
        "name": arguments.name,
        "scenario": "network",
        "count": arguments.client_count + arguments.receiver_count,
        "index": part,
        "receivers": arguments.receiver_count,
        "port": NETWORK_TEST_PORT,
        "duration": arguments.network_duration,
    }
    flags = [f"--{name}={value}" for name, value in options.items()]
    command = build_node_command(machine, "client", "bench", "stripefs:/", *flags)
    if machine.role == "client":
        record = {"kind": "network", "host": machine.host, "time": time.time(), "duration_s": arguments.network_duration}
        (machine.output_directory / f"{arguments.name}.jsonl").write_text(json.dumps(record) + "\n")
    print(run_command(*command, timeout_s=arguments.timeout), end="")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, fromfile_prefix_chars="@")
    add = parser.add_argument
    add("action", choices=["credentials", "start", "stop", "load", "is-leader", "sample", "network", "report", "timeline"])
    add("--index", type=int, default=0, help="this machine's index")
    add("--count", type=int, default=1, help="the number of machines")
    add("--role", choices=["metadata", "storage", "client"], help="must agree with the index and the counts")
    add("--host-prefix", default="host", help="a machine's host name is this and its index")
    add("--metadata-count", type=int, default=3, help="the first machines")
    add("--client-count", type=int, default=1, help="the last machines")
    add("--binary-directory", type=Path, default=Path("bin"), help="holds stripefs and checkpoint")
    add("--credential-directory", type=Path, default=Path("credentials"))
    add("--data-directory", type=Path, default=Path("data"))
    add("--output-directory", type=Path, default=Path("output"), help="`report` searches it recursively")
    add("--new-cluster", action="store_true", help="`start` formats a metadata replica that has no data")
    add("--force", action="store_true", help="`stop` sends SIGKILL")
    add("--rack-count", type=int, default=20, help="a server's failure domain is its index modulo this")
    add("--target-count", type=int, default=1, help="for each storage machine")
    add("--mount-count", type=int, default=4, help="for each client machine")
    add("--paused-mount-count", type=int, default=1, help="those of them that only take part in the swap")
    add("--mount-thread-count", type=int, default=2)
    add("--name", default="run", help="`load` needs a new one each time")
    add("--rank-count", type=int, default=16, help="checkpoint writers on each client machine")
    add("--total-size", default="4G", help="of each round's checkpoint")
    add("--transfer-size", default="1M")
    add("--baseline-round-count", type=int, default=3, help="checkpoints before the events")
    add("--min-event-duration", type=float, default=0, help="seconds of further checkpoints, as a window for faults")
    add("--max-event-round-count", type=int, help="checkpoints from the start of the events; by default, until they end")
    add("--probe-interval", type=float, default=2, help="mean seconds between the small calls of a mount")
    add("--event-delay", type=float, default=0, help="seconds from the start of a checkpoint until the events start")
    add("--drain", nargs="+", default=[], help="an event: drain these servers")
    add("--migrated-file-count", type=int, default=0, help="an event: migrate this many files")
    add("--swap", action="store_true", help="an event: migrate and overwrite a file while mounts are paused")
    add("--tier", help="an event: restore a file under its readers; the arguments of `stripefs tier configure`")
    add("--restored-mib", type=int, default=1024)
    add("--receiver-count", type=int, default=1, help="the first storage machines, which take part in `network`")
    add("--network-duration", type=int, default=8, help="seconds of `network`; use those of a checkpoint")
    add("--timeout", type=float, default=480, help="seconds for each command and barrier of `load`")
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    if arguments.action == "report":
        report = build_report(arguments.output_directory, arguments.name)
        print(json.dumps(report, indent=1))
        return int(bool(report["failures"]))
    if arguments.action == "timeline":
        print_timeline(arguments.output_directory, arguments.name)
        return 0
    machine = Machine(arguments)
    if arguments.action == "credentials":
        create_credentials(machine)
        return 0
    if arguments.role not in (None, machine.role):
        sys.exit(f"--role is {arguments.role}, but --index {machine.index} and the counts imply {machine.role}")
    for directory in (machine.data_directory / "pids", machine.output_directory):
        directory.mkdir(parents=True, exist_ok=True)
    if arguments.action == "start":
        {"metadata": start_metadata, "storage": start_storage, "client": start_mounts}[machine.role](machine)
    elif arguments.action == "stop":
        stop_nodes(machine)
    elif arguments.action == "is-leader":
        return int(not is_leader(machine))
    elif arguments.action == "sample":
        record_samples(machine)
    elif arguments.action == "network":
        measure_network(machine)
    elif machine.role == "client":
        return int(not Load(machine).run_load())
    return 0


if __name__ == "__main__":
    sys.exit(main())
