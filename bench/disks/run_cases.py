#!/usr/bin/env python3
"""Runs checkpoints on modelled hard disks, and prints one JSON line for each case. See README.md."""

import argparse
import json
import os
import shutil
import struct
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from rotation import Rotation

BENCH_DIRECTORY = Path(__file__).resolve().parent.parent
MOUNT_COUNT = 4
CASE_TIMEOUT_S = 600
RECLAMATION_DELAY_S = 8
REQUEST_LIMIT_PATH = Path("/proc/sys/fs/fuse/max_pages_limit")
PACKAGED_REQUEST_LIMIT = 4096
# The most that a disk stores, as a multiple of its share of the file: parity, and the shards of drained servers.
STORED_SIZE_FACTOR = 1.75
COUNTER_NAMES = ("seek_count", "flush_count", "written_bytes", "read_bytes", "busy_s", "seek_s", "flush_s")
MKFS_COMMANDS = {
    "xfs": ["mkfs.xfs", "-q", "-K"],
    "ext4": ["mkfs.ext4", "-q", "-T", "largefile", "-E", "nodiscard,lazy_itable_init=0"],
}
CASES = {
    "wide": "--processes 512 --transfer-size 1M",
    "small": "--processes 512 --transfer-size 47008",
    "aggregators": "--processes 8 --transfer-size 16M",
    "single-1m": "--processes 1 --transfer-size 1M --duration 10",
    "single-8k": "--processes 1 --transfer-size 8K --duration 5",
    "drain-1m": "--processes 512 --transfer-size 1M --start-percent 25",
    "drain-47008": "--processes 512 --transfer-size 47008 --start-percent 25",
    "drain-file-per-rank": "--processes 512 --transfer-size 1M --start-percent 25 --file-per-rank --probe 10",
    "drain-overwrite": "--processes 512 --transfer-size 1M --no-pass-fsync",
    "drain-overwrite-fsync": "--processes 512 --transfer-size 1M",
}
# They move the files of earlier cases, and nothing else runs.
EVACUATION_CASES = ("drain-idle", "lost-disk")


def run_command(*arguments: object) -> str:
    return subprocess.check_output([str(argument) for argument in arguments], text=True).strip()


def read_counters(directory: Path) -> list[float]:
    rows = [struct.unpack(f"{len(COUNTER_NAMES)}d", path.read_bytes()) for path in directory.iterdir()]
    return [sum(column) for column in zip(*rows, strict=True)]


def subtract_counters(end_directory: Path, start_directory: Path) -> dict[str, float]:
    rows = zip(COUNTER_NAMES, read_counters(end_directory), read_counters(start_directory), strict=True)
    return {name: round(end - start, 2) for name, end, start in rows}


class Benchmark:
    def __init__(self, options: argparse.Namespace, cleanup: ExitStack) -> None:
        self.options = options
        self.cleanup = cleanup
        self.root: Path = options.state_directory.resolve()
        self.cluster: Path = self.root / "c"
        self.adapter = BENCH_DIRECTORY / "adapter"
        binary = os.environ.setdefault("STRIPEFS_BINARY", str(BENCH_DIRECTORY.parent / "target/release/stripefs"))
        self.command = [binary, "--cluster", str(self.cluster)]
        self.mounts = [self.cluster / f"mnt/{index}" for index in range(MOUNT_COUNT)]

    def build_programs(self) -> None:
        flags = run_command("pkg-config", "--cflags", "--libs", "fuse3").split()
        run_command("gcc", "-O2", "-o", self.root / "disk_model", BENCH_DIRECTORY / "disks/disk_model.c", *flags, "-lm")
        run_command("gcc", "-O2", "-pthread", "-o", self.root / "checkpoint", BENCH_DIRECTORY / "checkpoint.c")

    def raise_request_limit(self) -> None:
        """Sets what the package sets. Kernels before 6.13 lack the setting."""
        if REQUEST_LIMIT_PATH.exists() and int(limit := REQUEST_LIMIT_PATH.read_text()) < PACKAGED_REQUEST_LIMIT:
            REQUEST_LIMIT_PATH.write_text(str(PACKAGED_REQUEST_LIMIT))
            self.cleanup.callback(REQUEST_LIMIT_PATH.write_text, limit)

    def start_disk(self, index: int) -> Path:
        image = self.root / f"image-{index}"
        image.touch()
        environment = dict(os.environ)
        if self.options.log_directory:
            environment["TRACE_FILE"] = str(self.options.log_directory / f"disk-{index}.trace")
        arguments = [self.root / "disk_model", self.options.model, self.root / f"counters/{index}", image]
        process = subprocess.Popen(arguments, env=environment)
        self.cleanup.callback(process.wait)
        self.cleanup.callback(process.terminate)
        while not image.stat().st_size and process.poll() is None:
            time.sleep(0.01)
        # Only with direct I/O does a loop device send several requests at once.
        flags = ["--direct-io=on"] if self.options.model == "reordering" else []
        device = run_command("losetup", "--find", "--show", *flags, image)
        self.cleanup.callback(subprocess.call, ["losetup", "--detach", device])
        link = self.root / f"device-{index}"
        link.symlink_to(device)
        return link

    def get_target_directory(self, index: int) -> Path:
        server_index, target_index = divmod(index, self.options.targets)
        return self.cluster / f"nodes/storage-{server_index}/data/{target_index}"

    def move_target_to_disk(self, index: int) -> None:
        device, target = self.start_disk(index), self.get_target_directory(index)
        run_command(*MKFS_COMMANDS[self.options.file_system], device)
        content = target.rename(self.root / f"data-{index}")
        run_command("mount", "--mkdir", "-o", "noatime", device, target)
        self.cleanup.callback(subprocess.call, ["umount", target])
        run_command("cp", "-aT", content, target)
        run_command("sync", "-f", target)
        if self.options.flash_mib and index % self.options.targets == 0:
            flash_directory = self.root / f"flash-{index}"
            flash_directory.mkdir()
            keys = f'flash_directory = "{flash_directory}"\nflash_capacity_bytes = {self.options.flash_mib << 20}\n'
            path = target.parent.with_name("stripefs.toml")
            path.write_text(path.read_text().replace("[server]\n", f"[server]\n{keys}"))

    def start_stripefs(self) -> None:
        command, options = [*self.command, "cluster"], self.options
        flags = ["--servers", options.servers, "--targets", options.targets, "--mounts", MOUNT_COUNT]
        # `cluster up` creates the targets, so those of the stopped cluster are moved to the disks.
        run_command(*command, "up", *flags)
        run_command(*command, "down")
        with ThreadPoolExecutor(options.servers * options.targets) as pool:
            list(pool.map(self.move_target_to_disk, range(options.servers * options.targets)))
        self.cleanup.callback(run_command, *command, "down")
        run_command(*command, "up")

    def start_ceph(self) -> None:
        for index in range(self.options.servers):
            self.start_disk(index)
        settings = f"bluestore_block_path = {self.root}/device-\\$id"
        if self.options.flash_mib:
            settings += f"\nbluestore_block_wal_create = true\nbluestore_block_wal_size = {self.options.flash_mib << 20}"
        text = (BENCH_DIRECTORY / "peers/ceph").read_text().replace("bluestore_block_preallocate_file = true", settings)
        self.adapter = self.root / "ceph"
        self.adapter.write_text(text.replace("enforce_settings = ssd", "enforce_settings = hdd"))
        self.adapter.chmod(0o755)
        shutil.copy(BENCH_DIRECTORY / "peers/common.sh", self.root)
        self.cleanup.callback(run_command, self.adapter, "down", self.cluster)
        run_command(self.adapter, "up", self.cluster, self.options.servers, MOUNT_COUNT)

    def get_evict_command(self) -> str:
        return (
            f"find {self.cluster}/nodes/storage-*/data -type f -size +1M -exec dd if={{}} iflag=nocache count=0 status=none ';'"
        )

    def run_evacuation(self, case: str) -> dict[str, object]:
        """Drains the last server, or replaces its last disk by an empty one."""
        server = f"storage-{self.options.servers - 1}"
        run_command(*self.command, "wait", "--quiescent")
        subprocess.check_call(self.get_evict_command(), shell=True)
        targets = json.loads(run_command(*self.command, "status", "--json"))["servers"]
        targets = next(entry["targets"] for entry in targets if entry["name"] == server)
        if case == "lost-disk":
            run_command(*self.command, "cluster", "kill", server)
            directory = self.get_target_directory(self.options.servers * self.options.targets - 1)
            run_command("find", directory, "-mindepth", 1, "-delete")
            targets = targets[-1:]
        shutil.copytree(self.root / "counters", self.root / "before-write", dirs_exist_ok=True)
        start_time = time.monotonic()
        if case == "lost-disk":
            run_command(*self.command, "cluster", "start", server)
            run_command(*self.command, "wait", "--timeout", CASE_TIMEOUT_S)
        else:
            run_command(*self.command, "server", "drain", "--wait", server)
        return {
            "exit_status": 0,
            "duration_s": round(time.monotonic() - start_time, 1),
            "moved_mib": sum(target["stored_bytes"] for target in targets) >> 20,
            "disks": subtract_counters(self.root / "counters", self.root / "before-write"),
        }

    def write_deleted_file(self) -> dict[str, object]:
        """Leaves enough dead segments for a later case's file, also on the six disks that remain after a drain."""
        size = int(run_command("numfmt", "--from=iec", self.options.total_size)) * 3 // 2
        run_command(self.root / "checkpoint", "--total-size", size, "--pattern", "strided", *CASES["wide"].split(), *self.mounts)
        run_command(*self.command, "wait", "--quiescent")
        time.sleep(RECLAMATION_DELAY_S)
        return {"exit_status": 0}

    def run_case(self, case: str, file_name: str) -> dict[str, object]:
        root = self.root
        if case in EVACUATION_CASES:
            return self.run_evacuation(case)
        if case == "deleted-file":
            return self.write_deleted_file()
        if case == "rotation":
            return Rotation(self.mounts, self.options.fill_percent).run_jobs(lambda: read_counters(root / "counters")[2:4])
        evict_command = (
            f"cp -rT {root}/counters {root}/after-write; {self.get_evict_command()}; cp -rT {root}/counters {root}/before-read"
        )
        arguments = ["timeout", "--kill-after=5", str(CASE_TIMEOUT_S), str(root / "checkpoint"), "--file", file_name]
        arguments += ["--keep", "--mpi-order", "--pattern", "strided", "--before-read", evict_command]
        arguments += ["--total-size", self.options.total_size, *CASES[case].split()]
        if case.startswith("drain"):
            server_count = self.options.servers
            arguments += ["--during", f"exec {self.adapter} drain {self.cluster} {server_count - 2} {server_count - 1}"]
        arguments += map(str, self.mounts)
        shutil.copytree(root / "counters", root / "before-write", dirs_exist_ok=True)
        # A blocked rank would keep a pipe open.
        with tempfile.TemporaryFile("w+", errors="replace") as output_file:
            exit_status = subprocess.call(arguments, stdin=subprocess.DEVNULL, stdout=output_file, stderr=output_file)
            output_file.seek(0)
            output = output_file.read().rstrip()
        if not output.endswith("}"):
            return {"exit_status": exit_status or 1, "error": output[-300:]}
        record: dict[str, object] = {"exit_status": exit_status, **json.loads(output.splitlines()[-1])}
        if "error" not in record:
            record["write_disks"] = subtract_counters(root / "after-write", root / "before-write")
            record["read_disks"] = subtract_counters(root / "counters", root / "before-read")
        return record

    def run_cases(self) -> bool:
        """Returns whether all cases have passed."""
        self.root.mkdir(parents=True)
        self.cleanup.callback(subprocess.call, ["rm", "-rf", "--one-file-system", self.root])
        if self.options.log_directory:
            self.options.log_directory.mkdir(parents=True, exist_ok=True)
            command = 'cd "$0" && find . -xdev -name "*.log" -exec cp --parents {} "$1" ";"'
            self.cleanup.callback(subprocess.call, ["sh", "-c", command, self.cluster, self.options.log_directory.resolve()])
        (self.root / "counters").mkdir()
        self.build_programs()
        file_mib = int(run_command("numfmt", "--from=iec", self.options.total_size)) >> 20
        disk_count = self.options.servers * self.options.targets
        os.environ.setdefault("POPULATED_MIB", str(file_mib * STORED_SIZE_FACTOR / disk_count))
        self.raise_request_limit()
        (self.start_ceph if self.options.system == "ceph" else self.start_stripefs)()
        has_passed = True
        for index, case in enumerate(self.options.cases):
            record = self.run_case(case, f"{index}-{case}")
            print(json.dumps({"system": self.options.system, "case": case, **record}), flush=True)
            has_passed &= record["exit_status"] == 0
        return has_passed


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("state_directory", type=Path, help="a new directory on tmpfs, which is deleted at the end")
    cases = [*CASES, *EVACUATION_CASES, "rotation", "deleted-file"]
    parser.add_argument("cases", nargs="+", choices=cases, help="they share one cluster, so only the last may drain")
    parser.add_argument("--system", choices=["stripefs", "ceph"], default="stripefs", help="the system under test")
    parser.add_argument("--model", choices=["fifo", "reordering"], default="fifo", help="the disks' timing")
    parser.add_argument("--file-system", choices=MKFS_COMMANDS, default="xfs", help="on each disk; Ceph uses none")
    parser.add_argument("--flash-mib", type=int, default=0, help="the flash of each server, in state_directory")
    parser.add_argument("--servers", type=int, default=8, help="the number of storage servers")
    parser.add_argument("--targets", type=int, default=1, help="the disks of each server; Ceph has one")
    parser.add_argument("--fill-percent", type=int, default=85, help="of the pool in the case rotation")
    parser.add_argument("--total-size", default="8G", help="of each case's file")
    parser.add_argument("--log-directory", type=Path, help="gets the nodes' logs and a trace of each disk")
    options = parser.parse_args()
    if any(case.startswith("drain") for case in options.cases[:-1]):
        parser.error("only the last case may drain")
    if options.state_directory.exists():
        parser.error(f"state_directory={options.state_directory} exists")
    if os.geteuid() != 0:
        parser.error("loop devices need root")
    return options


if __name__ == "__main__":
    parsed_options = parse_options()
    with ExitStack() as exit_stack:
        sys.exit(0 if Benchmark(parsed_options, exit_stack).run_cases() else 1)
