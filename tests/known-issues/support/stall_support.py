"""Faults, loads and the verdict that the cases of stalls share."""

import contextlib
import functools
import itertools
import os
import signal
import subprocess
import sys
import time

from network_cluster import (
    BINARY_PATH,
    IS_CONTROL,
    MIB,
    SCRATCH_DIRECTORY,
    SOURCE_DIRECTORY,
    Probe,
    run_shell,
)

STALL_LIMIT_SECONDS = 5


def set_link_rate(node, megabits):
    """Limits both directions of the link of node to megabits per second."""
    discipline = f"root tbf rate {megabits}mbit burst 128k latency 50ms"
    run_shell(f"tc qdisc replace dev v{node} {discipline} && tc -n {node} qdisc replace dev eth0 {discipline}")


@contextlib.contextmanager
def limit_cpu_time(process, paused_seconds, running_seconds):
    """Alternates SIGSTOP and SIGCONT of process."""

    def pause_process():
        process.send_signal(signal.SIGSTOP)
        time.sleep(paused_seconds)
        process.send_signal(signal.SIGCONT)

    cycle = Probe(pause_process, running_seconds)
    try:
        yield
    finally:
        cycle.is_stopped = True
        cycle.thread.join()


def saturate_links(cluster, megabits, writer_count):
    """Limits each server's link to megabits, and returns writer_count probes on mount 0 that overwrite 1 MiB each of one striped file."""
    for server in cluster.servers:
        set_link_rate(server, megabits)
    cluster.run_checked("setstripe", "-c", -1, "-S", "1M", "stripefs:/saturated")
    os.ftruncate(descriptor := os.open(f"{cluster.mounts[0]}/saturated", os.O_WRONLY), writer_count * MIB)
    record = os.urandom(MIB)
    return [Probe(functools.partial(os.pwrite, descriptor, record, index * MIB), 0) for index in range(writer_count)]


def start_migrations(cluster):
    """Alternates restripes and migrations of the file of saturate_links."""
    options = itertools.cycle([["-c", 3], [], ["-c", 5], []])
    Probe(lambda: cluster.run_command("migrate", *next(options), "stripefs:/saturated"), 1)


def wait_for_stall(probes, timeout):
    """Returns whether a call of probes exceeds STALL_LIMIT_SECONDS within timeout seconds."""
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        time.sleep(1)
        if any(probe.get_longest_seconds() > STALL_LIMIT_SECONDS for probe in probes):
            return True
    return False


def report_longest_call(probes):
    """Prints a case's last line, and returns its exit status."""
    if errors := [error for probe in probes for error in probe.get_errors()]:
        print(f"expected: no call fails; actual: {errors[0]!r}")
        return 1
    seconds, call_count = max(probe.get_longest_seconds() for probe in probes), sum(len(probe.calls) for probe in probes)
    print(f"expected: each of {call_count} calls takes under {STALL_LIMIT_SECONDS} s; actual: the longest took {seconds} s")
    return int(seconds > STALL_LIMIT_SECONDS)


def run_fault_benchmark(fault, *options):
    """Runs bench/faults with fault, or without one for --control. Prints a case's last line, and returns its exit status."""
    script_path = os.path.join(SOURCE_DIRECTORY, "../../../bench/faults/run_faults.py")
    command = [sys.executable, script_path, BINARY_PATH, SCRATCH_DIRECTORY, "none" if IS_CONTROL else fault, *options]
    result = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False)
    print(f"{result.stdout}expected: each call takes under {STALL_LIMIT_SECONDS} s; actual: {result.stdout.rpartition('slowest: ')[2].strip()}")
    return result.returncode
