"""Helpers for cases on the load of idle leases: hundreds of mounts or of open files, and CPU quotas."""

import contextlib
import ctypes
import itertools
import os
import resource
import subprocess
import time
import uuid
from pathlib import Path

from clients_support import PROCESSES, wait_until
from fault_cluster import run_program
from local_cluster import KIB, write_file
from mount_support import BINARY_PATH, run_test
from network_cluster import Probe
from stall_support import STALL_LIMIT_SECONDS

ALL_CPUS = sorted(os.sched_getaffinity(0))
PAGE_LIMIT_PATH = "/proc/sys/fs/fuse/max_pages_limit"
PR_SET_THP_DISABLE = 41
CGROUP_DIRECTORY = Path("/sys/fs/cgroup/cpu", os.environ.setdefault("CASE_CGROUP_NAME", f"stripefs-{uuid.uuid4()}"))


def run_load_test(test_function):
    """Run `test_function(cluster, runner)`. The process pool `runner` starts commands without a flush of the case's descriptors."""

    def run_function(cluster):
        # Small request buffers and no huge pages lower the memory of an idle mount from 110 MiB to 10 MiB.
        if os.path.exists(PAGE_LIMIT_PATH):
            write_file(f"{cluster.directory}.page-limit", b"256\n")
            run_program("mount", "--bind", f"{cluster.directory}.page-limit", PAGE_LIMIT_PATH)
        ctypes.CDLL(None).prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0)
        os.environ["MIMALLOC_ALLOW_THP"] = "0"
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
        return test_function(cluster, PROCESSES.Pool(1))

    try:
        run_test(run_function, timeout=360)
    finally:
        for path in [*CGROUP_DIRECTORY.glob("*/"), CGROUP_DIRECTORY]:
            with contextlib.suppress(OSError):
                path.rmdir()


def set_affinity(process_ids, cpus):
    for process_id in process_ids.values():
        run_program("taskset", "--all-tasks", "--cpu-list", "--pid", ",".join(map(str, cpus)), process_id)


def set_cpu_quota(process_ids, core_share):
    """Limit each process to `core_share` of one core. The kernel's least quota is 1 ms."""
    period_microseconds = max(10_000, round(1000 / core_share))
    for name, process_id in process_ids.items():
        directory = CGROUP_DIRECTORY / name
        directory.mkdir(parents=True)
        (directory / "cpu.cfs_period_us").write_text(str(period_microseconds))
        (directory / "cpu.cfs_quota_us").write_text(str(max(1000, int(core_share * period_microseconds))))
        (directory / "cgroup.procs").write_text(str(process_id))


def start_mounts(cluster, mount_count, cpus):
    """Start further mounts with one thread each on `cpus`, ten at a time. Return their mount points."""
    mount_points = [f"{cluster.directory}/clients/{index}" for index in range(mount_count)]
    command = ["taskset", "-c", ",".join(map(str, cpus)), BINARY_PATH, "--cluster", cluster.directory, "mount", "--threads", "1"]
    with open(f"{cluster.directory}/log/clients.log", "a") as log_file:
        for start in range(0, mount_count, 10):
            for path in (batch := mount_points[start : start + 10]):
                os.makedirs(path)
                subprocess.Popen([*command, path], stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file)
            wait_until(lambda batch=batch: all(map(os.path.ismount, batch)), 90)
    return mount_points


def start_cluster_with_mounts(cluster, mount_count):
    """Start six servers and the replicas on two CPUs, and `mount_count` mounts on the others. Return the mount points."""
    cluster.start_cluster("--servers", 6)
    set_affinity(cluster.get_process_ids(("meta", "storage")), ALL_CPUS[:2])
    write_file(f"{cluster.mounts[0]}/input", bytes(64 * KIB))
    return start_mounts(cluster, mount_count, ALL_CPUS[2:])


def start_file_writer(directory):
    indexes = itertools.count()
    return Probe(lambda: write_file(f"{directory}/other-{next(indexes)}", bytes(4 * KIB)), interval=1)


def start_spread_probes(function, arguments, interval):
    """Call `function` with each of `arguments` once in `interval` seconds, at evenly spread times."""
    probes = []
    for argument in arguments:
        probes.append(Probe(lambda argument=argument: function(argument), interval))
        time.sleep(interval / len(arguments))
    return probes


def find_replica_name(cluster, role):
    address = next(replica["address"] for replica in cluster.query_json("status")["metadata_replicas"] if replica["role"] == role)
    return next(node["name"] for node in cluster.query_json("cluster", "list") if node["endpoint"] == address)


def check_baseline(probes):
    """Raise if the machine is too slow even without the trigger."""
    time.sleep(5)
    seconds = max(probe.get_longest_seconds() for probe in probes)
    assert seconds < 2, f"a call took {seconds} s before the trigger"


def check_longest_call(cluster, probes, observation_seconds):
    time.sleep(observation_seconds)
    log_path = Path(cluster.directory, "log/clients.log")
    replacement_count = log_path.read_text().count("the worker does not respond") if log_path.exists() else 0
    assert replacement_count <= 40, f"the mounts' CPUs are overloaded: {replacement_count} workers were replaced"
    errors = [error for probe in probes for error in probe.get_errors()]
    assert not errors, f"{len(errors)} calls failed, the first with {errors[0]!r}"
    seconds = max(probe.get_longest_seconds() for probe in probes)
    return seconds < STALL_LIMIT_SECONDS, f"the longest call: expected: under {STALL_LIMIT_SECONDS} s; actual: {seconds} s"
