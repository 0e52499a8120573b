#!/usr/bin/env python3
"""Runs each single fault under saturating writers, and prints the slowest call and the time until the rate is back.

Usage: run_faults.py BINARY SCRATCH_DIRECTORY [OPTION...] [FAULT...]. See README.md.
"""

import argparse
import contextlib
import functools
import itertools
import os
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from typing import Any

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../tests/known-issues/support"))
network_cluster = __import__("network_cluster")
stall_support = __import__("stall_support")

KIB, MIB = 1 << 10, 1 << 20
RECOVERED_SHARE, RATE_WINDOW_SECONDS, RATE_STEP_SECONDS = 0.8, 2.0, 0.25
OTHER_FILE_MIB, LIMIT_MIB = 256, 20
RANK_PROGRAM = """
import os, sys, time
descriptor, record = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT), os.urandom(int(sys.argv[2]))
start_time, count = time.monotonic() + 1, 0
while (seconds := time.monotonic() - start_time) < 4:
    os.pwrite(descriptor, record, count % 16 * len(record))
    count += seconds >= 0
print(count / seconds)
"""
OPENER_PROGRAM = """
import os, sys
os.mkdir(sys.argv[1])
for index in range(int(sys.argv[2])):
    os.write(os.open(f"{sys.argv[1]}/{index}", os.O_WRONLY | os.O_CREAT | int(sys.argv[3])), bytes(1024))
print(flush=True)
sys.stdin.read()
"""
FILES_PER_OPENER = 400
WARM_UP_SECONDS, SETTLE_SECONDS = 5, 4
Fault = Callable[[Any, argparse.Namespace], contextlib.AbstractContextManager[Any]]


class PinnedCluster(network_cluster.NetworkCluster):  # type: ignore[misc, name-defined]
    """Limits each server and metadata replica to one CPU. They share CPUs if there are fewer than nodes."""

    def start_node(self, node: str) -> None:
        if algorithm := os.environ.get("TCP_CONGESTION_CONTROL"):
            network_cluster.run_shell(f"nsenter --net=/run/netns/{node} sysctl net.ipv4.tcp_congestion_control={algorithm}")
        cpus, nodes = sorted(os.sched_getaffinity(0)), self.servers + self.replicas
        if node in nodes:
            os.sched_setaffinity(0, {cpus[nodes.index(node) % len(cpus)]})
        super().start_node(node)
        os.sched_setaffinity(0, cpus)


def find_server(cluster: Any) -> Any:
    return cluster.get_replica_nodes("log")[0]


@contextlib.contextmanager
def kill_node(cluster: Any, node: str, empties_disk: bool = False) -> Iterator[None]:
    cluster.stop_node(node)
    if empties_disk:
        shutil.rmtree(f"{cluster.directory}/{node}/data")
        os.mkdir(f"{cluster.directory}/{node}/data")
        cluster.start_node(node)
    yield
    if not empties_disk:
        cluster.start_node(node)


@contextlib.contextmanager
def pause_node(cluster: Any, node: str) -> Iterator[None]:
    cluster.processes[node].send_signal(signal.SIGSTOP)
    yield
    cluster.processes[node].send_signal(signal.SIGCONT)


@contextlib.contextmanager
def throttle_link(node: str, megabits: int, healthy_megabits: int) -> Iterator[None]:
    stall_support.set_link_rate(node, megabits)
    yield
    stall_support.set_link_rate(node, healthy_megabits)


def starve_node(cluster: Any, node: str) -> Any:
    return stall_support.limit_cpu_time(cluster.processes[node], 0.72, 0.08)


def lose_packets(cluster: Any, node: str, percentage: int) -> Any:
    return cluster.filter_packets(node, rule=f"numgen random mod 100 lt {percentage} drop")


def find_follower(cluster: Any) -> Any:
    return min(set(cluster.replicas) - {cluster.find_leader()})


@contextlib.contextmanager
def restripe_other_file(cluster: Any) -> Iterator[None]:
    arguments = itertools.cycle([3, 5])
    probe = network_cluster.Probe(lambda: cluster.run_command("migrate", "-c", next(arguments), "stripefs:/other"), 0)
    yield
    probe.is_stopped = True
    print(f"restripes of {OTHER_FILE_MIB} MiB that ended: {len(probe.calls)}")


FAULTS: dict[str, Fault] = {
    "none": lambda cluster, _: contextlib.nullcontext(),
    "background-copies": lambda cluster, _: restripe_other_file(cluster),
    "server-killed": lambda cluster, _: kill_node(cluster, find_server(cluster)),
    "server-paused": lambda cluster, _: pause_node(cluster, find_server(cluster)),
    "server-starved": lambda cluster, _: starve_node(cluster, find_server(cluster)),
    "server-empty-disk": lambda cluster, _: kill_node(cluster, find_server(cluster), empties_disk=True),
    "server-slow-link": lambda cluster, options: throttle_link(find_server(cluster), options.megabits // 10, options.megabits),
    "server-cut": lambda cluster, _: cluster.filter_packets(find_server(cluster)),
    "server-cut-one-way": lambda cluster, _: cluster.filter_packets(find_server(cluster), directions=["input"]),
    "server-delayed": lambda cluster, _: cluster.delay_link(find_server(cluster), 100),
    "server-lossy": lambda cluster, _: lose_packets(cluster, find_server(cluster), 5),
    "server-wrong-mtu": lambda cluster, _: cluster.filter_packets(find_server(cluster), rule="meta length gt 1200 drop"),
    "leader-killed": lambda cluster, _: kill_node(cluster, cluster.find_leader()),
    "leader-paused": lambda cluster, _: pause_node(cluster, cluster.find_leader()),
    "leader-starved": lambda cluster, _: starve_node(cluster, cluster.find_leader()),
    "leader-cut": lambda cluster, _: cluster.filter_packets(cluster.find_leader()),
    "leader-lossy": lambda cluster, _: lose_packets(cluster, cluster.find_leader(), 20),
    "follower-killed": lambda cluster, _: kill_node(cluster, find_follower(cluster)),
    "client-delayed": lambda cluster, _: cluster.delay_link("c0", 50),
    "client-cut-from-server": lambda cluster, _: cluster.filter_packets("c0", [find_server(cluster)]),
    "client-slow-link": lambda cluster, _: throttle_link("c0", 150, 100_000),
}


def start_writers(cluster: Any, options: argparse.Namespace) -> list[Any]:
    """Returns probes that write new records to one shared file, and wrap around after --record-count each."""
    for server in cluster.servers:
        stall_support.set_link_rate(server, options.megabits)
    size = options.record_kib * KIB
    descriptors = [os.open(f"{mount}/checkpoint", os.O_WRONLY | os.O_CREAT) for mount in cluster.mounts]
    os.ftruncate(descriptors[0], options.writer_count * options.record_count * size)
    record = os.urandom(size)

    def write_record(rank: int, indexes: Iterator[int]) -> None:
        os.pwrite(descriptors[rank % len(descriptors)], record, (next(indexes) * options.writer_count + rank) * size)

    create_indexes = functools.partial(itertools.cycle, range(options.record_count))
    return [network_cluster.Probe(functools.partial(write_record, rank, create_indexes()), 0) for rank in range(options.writer_count)]


def open_files(cluster: Any, file_count: int, flags: int) -> list[subprocess.Popen[bytes]]:
    """Returns processes that together have written file_count files on each mount, and keep them open."""
    starts = range(0, file_count, FILES_PER_OPENER)
    arguments = [
        [f"{mount}/open-{index}-{start}", str(min(FILES_PER_OPENER, file_count - start)), str(flags)]
        for index, mount in enumerate(cluster.mounts)
        for start in starts
    ]
    openers = [subprocess.Popen([sys.executable, "-c", OPENER_PROGRAM, *own], stdin=subprocess.PIPE, stdout=subprocess.PIPE) for own in arguments]
    if not all(opener.stdout and opener.stdout.readline() for opener in openers):
        raise RuntimeError(f"cannot open {file_count} files on each mount")
    return openers


def start_small_calls(cluster: Any) -> dict[str, list[Any]]:
    descriptors = [os.open(f"{mount}/log", os.O_WRONLY | os.O_CREAT | os.O_APPEND) for mount in cluster.mounts]
    os.write(descriptors[0], b"x")
    names = itertools.count()
    return {
        "append": [network_cluster.Probe(functools.partial(os.write, descriptor, b"x" * 4000), 0.1) for descriptor in descriptors * 2],
        "create": [network_cluster.Probe(lambda: os.close(os.open(f"{cluster.mounts[1]}/{next(names)}", os.O_CREAT)), 0.2)],
    }


def compute_call_rate(writers: list[Any], start_time: float, end_time: float) -> float:
    call_count = sum(start_time <= start + seconds < end_time for writer in writers for start, seconds, _ in list(writer.calls))
    return float(call_count / (end_time - start_time))


def find_recovery_seconds(writers: list[Any], fault_time: float, end_time: float, expected_rate: float) -> float | None:
    """Returns when the first window with expected_rate after the slowest window begins, or None without one."""
    step_count = int((end_time - fault_time - RATE_WINDOW_SECONDS) / RATE_STEP_SECONDS)
    starts = [fault_time + index * RATE_STEP_SECONDS for index in range(step_count + 1)]
    rates = [compute_call_rate(writers, start, start + RATE_WINDOW_SECONDS) for start in starts]
    if min(rates) >= expected_rate:
        return 0
    indexes = range(rates.index(min(rates)), len(rates))
    return next((index * RATE_STEP_SECONDS for index in indexes if rates[index] >= expected_rate), None)


def run_fault(cluster: Any, options: argparse.Namespace, name: str, probes: dict[str, list[Any]]) -> bool:
    """Prints one row, and returns whether all calls have succeeded within the limit."""
    cluster.run_command("wait", "--timeout", 20)
    time.sleep(WARM_UP_SECONDS)
    writers, fault = probes["write"], FAULTS[name](cluster, options)
    fault_time = time.monotonic()
    healthy_rate = compute_call_rate(writers, fault_time - WARM_UP_SECONDS + 1, fault_time)
    with fault:
        time.sleep(options.seconds)
        end_time = time.monotonic()
    time.sleep(SETTLE_SECONDS)
    remaining_share = 1 - name.startswith("server") / options.server_count
    recovery = find_recovery_seconds(writers, fault_time, end_time, RECOVERED_SHARE * remaining_share * healthy_rate)
    slowest = {kind: max(probe.get_longest_seconds(fault_time) for probe in group) for kind, group in probes.items()}
    errors = [error for group in probes.values() for probe in group for error in probe.get_errors(fault_time)]
    mount_count = len(cluster.mounts)
    mount_rates = [compute_call_rate(writers[index::mount_count], fault_time, end_time) for index in range(mount_count)]
    rates = [rate * options.record_kib * KIB / MIB for rate in (healthy_rate, compute_call_rate(writers, fault_time, end_time))]
    print(
        f"{name:23} MiB/s {rates[0]:4.0f} -> {rates[1]:4.0f}  slowest mount {min(mount_rates) / max(mount_rates):4.0%}",
        f" back at 80%: {'never' if recovery is None else f'{recovery:3.1f} s'}  slowest:",
        ", ".join(f"{kind} {seconds:.1f} s" for kind, seconds in slowest.items()),
        *([f" {len(errors)} errors: {errors[0]!r}"] if errors else []),
        flush=True,
    )
    return not errors and max(slowest.values()) < stall_support.STALL_LIMIT_SECONDS


def measure_job(cluster: Any, job: int, mounts: list[str], record_size: int) -> float:
    """Runs one rank of job on each of mounts, and returns the sum of their writes per second."""
    environment = {"SLURM_JOB_ID": str(job)}
    commands = [[sys.executable, "-c", RANK_PROGRAM, f"{mount}/job-{job}-{rank}", str(record_size)] for rank, mount in enumerate(mounts)]
    ranks = [subprocess.Popen(command, env=environment, stdout=subprocess.PIPE) for command in commands]
    return sum(float(rank.communicate()[0]) for rank in ranks)


def run_jobs(options: argparse.Namespace) -> int:
    cluster = PinnedCluster(server_count=options.server_count, mount_count=options.mount_count + 1)
    own_mount = cluster.mounts.pop()
    if cluster.run_command("job", "limit", 1, "--rate", f"{LIMIT_MIB}M").returncode == 0:
        print(f"a limit of {LIMIT_MIB} MiB/s gave {measure_job(cluster, 1, cluster.mounts * 2, MIB // 4) / 4:.1f} MiB/s")
    for server in cluster.servers:
        stall_support.set_link_rate(server, options.megabits)
    jobs = {"1 rank, own mount": [own_mount], "1 rank, shared mount": cluster.mounts[:1], "4 ranks, shared mount": cluster.mounts[:1] * 4}
    idle_rates = [measure_job(cluster, 2 + index, mounts, options.small_record_size) for index, mounts in enumerate(jobs.values())]
    start_writers(cluster, options)
    time.sleep(WARM_UP_SECONDS)
    for index, ((name, mounts), idle_rate) in enumerate(zip(jobs.items(), idle_rates)):
        rate = measure_job(cluster, 10 + index, mounts, options.small_record_size)
        print(f"{name:23} writes/s {idle_rate:5.0f} -> {rate:5.0f} ({rate / idle_rate:.0%})", flush=True)
    return 0


def run_faults(options: argparse.Namespace) -> int:
    cluster = PinnedCluster(server_count=options.server_count, mount_count=options.mount_count)
    network_cluster.run_shell(f"dd if=/dev/urandom of={cluster.mounts[0]}/other bs=1M count={OTHER_FILE_MIB} status=none")
    _openers = open_files(cluster, options.open_file_count, os.O_APPEND if options.open_for_append else 0)
    probes = {"write": start_writers(cluster, options)} | start_small_calls(cluster)
    if options.migrate:
        arguments = itertools.cycle([["-c", 3], [], ["-c", 5], []])
        network_cluster.Probe(lambda: cluster.run_command("migrate", *next(arguments), "stripefs:/checkpoint"), 1)
    results = [run_fault(cluster, options, name, probes) for name in options.faults or FAULTS for _ in range(options.repeat_count)]
    return int(not all(results))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("binary")
    parser.add_argument("scratch_directory")
    parser.add_argument("faults", nargs="*", metavar="FAULT", help=f"by default all: {', '.join(FAULTS)}")
    parser.add_argument("--migrate", action="store_true", help="restripe and migrate the checkpoint continuously")
    parser.add_argument("--open-for-append", action="store_true", help="use O_APPEND for the files of --open-file-count")
    parser.add_argument("--jobs", action="store_true", help="measure a limited job, and small jobs beside the checkpoint, without faults")
    for name, default, description in [
        ("writer-count", 512, "threads that write the checkpoint"),
        ("record-kib", 256, "size of a write"),
        ("record-count", 4, "records of each writer"),
        ("small-record-size", 4096, "bytes in a write of a small job"),
        ("server-count", 8, "storage servers"),
        ("mount-count", 4, "mounts"),
        ("open-file-count", 0, "other files that each mount has written and keeps open"),
        ("megabits", 100, "rate of each server's link"),
        ("seconds", 10, "duration of a fault"),
        ("repeat-count", 1, "runs of each fault"),
    ]:
        parser.add_argument(f"--{name}", type=int, default=default, help=description)
    options = parser.parse_intermixed_args()
    if unknown_faults := set(options.faults) - set(FAULTS):
        parser.error(f"unknown faults {sorted(unknown_faults)}")
    run_count = len(options.faults or FAULTS) * options.repeat_count
    os.environ["SLURM_JOB_ID"] = "100"
    network_cluster.run_in_namespaces(lambda: (run_jobs if options.jobs else run_faults)(options), timeout=90 + options.open_file_count // 50 + run_count * (options.seconds + 40))


main()
