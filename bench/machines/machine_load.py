"""The load of one client machine. The machines meet at barriers in the file system under test."""

import hashlib
import json
import multiprocessing
import os
import random
import shlex
import signal
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from pathlib import Path

from machine_settings import Machine, run_command, wait_until

BLOCK_SIZE = 65536
INPUT_COUNT = 64
FILE_THREAD_COUNT = 32
# The report lists each call that takes longer.
RECORDED_DURATION_S = 1.0


def generate_block(key: object) -> bytes:
    return hashlib.shake_128(repr(key).encode()).digest(BLOCK_SIZE)


class Load:
    def __init__(self, machine: Machine) -> None:
        self.machine, self.arguments = machine, machine.arguments
        mounts = machine.list_mounts()
        active_count = len(mounts) - self.arguments.paused_mount_count
        self.mounts, self.paused_mounts = mounts[:active_count], mounts[active_count:]
        self.directory: Path = self.mounts[0] / self.arguments.name
        self.is_coordinator = machine.client_index == 0
        self.record_file = (machine.output_directory / f"{self.arguments.name}.jsonl").open("x", buffering=1)
        self.lock = threading.Lock()
        self.calls: dict[str, tuple[int, float]] = {}
        self.has_failed = False
        self.event_start, self.load_end = multiprocessing.Event(), threading.Event()

    def write_record(self, kind: str, **fields: object) -> None:
        with self.lock:
            self.has_failed |= kind == "failure"
            record = {"kind": kind, "host": self.machine.host, "time": round(time.time(), 3), **fields}
            print(json.dumps(record), file=self.record_file)

    def run_guarded(self, name: str, function: Callable[[], object]) -> None:
        try:
            function()
        except Exception as error:  # noqa: BLE001 - Each one is a result of the run.
            self.write_record("failure", name=name, error=repr(error))

    @contextmanager
    def time_call(self, name: str) -> Iterator[None]:
        start_time = time.monotonic()
        try:
            yield
        finally:
            duration = time.monotonic() - start_time
            with self.lock:
                count, max_duration = self.calls.get(name, (0, 0.0))
                self.calls[name] = (count + 1, max(max_duration, duration))
            if duration > RECORDED_DURATION_S:
                self.write_record("slow_call", name=name, duration_s=round(duration, 3))

    @contextmanager
    def open_file(self, path: Path, flags: int) -> Iterator[int]:
        with self.time_call("open"):
            descriptor = os.open(path, flags, 0o644)
        try:
            yield descriptor
        finally:
            with self.time_call("close"):
                os.close(descriptor)

    def write_file(self, path: Path, key: object, block_count: int = 1) -> None:
        with self.open_file(path, os.O_WRONLY | os.O_CREAT) as descriptor:
            for index in range(block_count):
                block = generate_block((key, index))
                with self.time_call("write"):
                    if os.pwrite(descriptor, block, index * BLOCK_SIZE) != BLOCK_SIZE:
                        raise OSError(f"short write of block {index} of {path}")

    def verify_block(self, descriptor: int, key: object, index: int = 0) -> None:
        with self.time_call("read"):
            block = os.pread(descriptor, BLOCK_SIZE, index * BLOCK_SIZE)
        if block != generate_block((key, index)):
            raise ValueError(f"wrong bytes in block {index} of {key!r}, of which {len(block)} were read")

    def verify_file(self, path: Path, key: object, index: int = 0) -> None:
        with self.open_file(path, os.O_RDONLY) as descriptor:
            self.verify_block(descriptor, key, index)

    def wait_for_machines(self, name: str) -> None:
        (self.directory / "barriers" / name / self.machine.host).mkdir(parents=True)
        self.wait_for_barrier(name)

    def wait_for_barrier(self, name: str) -> None:
        directory, count = self.directory / "barriers" / name, self.arguments.client_count
        wait_until(lambda: directory.exists() and len(os.listdir(directory)) == count, self.arguments.timeout, name)

    def visit_migrated_files(self, visit: Callable[[Path, object], None], client_index: int) -> None:
        indexes = range(client_index, self.arguments.migrated_file_count, self.arguments.client_count)
        with ThreadPoolExecutor(FILE_THREAD_COUNT) as pool:
            list(pool.map(lambda index: visit(self.directory / "migrated" / str(index), index), indexes))

    def count_restored_blocks(self) -> int:
        return int(self.arguments.restored_mib * 2**20 // BLOCK_SIZE)

    def run_file_command(self, command: str, name: str) -> None:
        self.machine.run_administration(command, f"stripefs:/{self.arguments.name}/{name}")

    def prepare_files(self) -> None:
        for name in ("migrated", self.machine.host):
            (self.directory / name).mkdir(parents=True, exist_ok=True)
        if self.is_coordinator:
            for index in range(INPUT_COUNT):
                self.write_file(self.directory / f"input-{index}", ("input", index))
            self.write_file(self.directory / "swapped", "old")
            if self.arguments.tier:
                self.machine.run_administration("tier", "configure", *shlex.split(self.arguments.tier))
                self.write_file(self.directory / "restored", "restored", self.count_restored_blocks())
                self.run_file_command("archive", "restored")
                self.run_file_command("release", "restored")
        self.visit_migrated_files(self.write_file, self.machine.client_index)
        self.wait_for_machines("prepared")

    def make_small_calls(self, mount_index: int, number: int) -> None:
        directory = self.mounts[mount_index] / self.arguments.name
        # A few inputs get most reads.
        input_index = int(INPUT_COUNT ** random.random()) - 1
        self.verify_file(directory / f"input-{input_index}", ("input", input_index))
        if self.arguments.tier and self.event_start.is_set():
            self.verify_file(directory / "restored", "restored", random.randrange(self.count_restored_blocks()))
        name = f"{self.machine.host}/{mount_index}-{number}"
        self.write_file(directory / name, name)
        self.verify_file(self.mounts[mount_index - 1] / self.arguments.name / name, name)
        if number % 2:
            with self.time_call("unlink"):
                (directory / name).unlink()

    def probe_mount(self, mount_index: int) -> None:
        number = 0
        while not self.load_end.wait(random.uniform(0, 2 * self.arguments.probe_interval)):
            self.run_guarded("small calls", partial(self.make_small_calls, mount_index, number))
            number += 1

    def signal_paused_mounts(self, signal_number: signal.Signals) -> None:
        for mount in self.paused_mounts:
            if (process_id := self.machine.find_process_id(mount.name)) is not None:
                os.killpg(process_id, signal_number)

    def read_across_swap(self) -> None:
        paths = [mount / self.arguments.name / "swapped" for mount in self.mounts + self.paused_mounts]
        descriptors = [os.open(path, os.O_RDONLY) for path in paths]
        for descriptor in descriptors:
            self.verify_block(descriptor, "old")
        self.signal_paused_mounts(signal.SIGSTOP)
        try:
            self.wait_for_machines("paused")
            wait_until((self.directory / "has-swapped").exists, self.arguments.timeout, "the swap")
        finally:
            self.signal_paused_mounts(signal.SIGCONT)
        for descriptor in reversed(descriptors):
            self.verify_block(descriptor, "new")
            os.close(descriptor)

    def run_swap_readers(self) -> None:
        """Needs its own process: the child of one with a descriptor on a paused mount would hang in `close`."""
        self.calls = {}
        self.event_start.wait()
        self.run_guarded("swap readers", self.read_across_swap)
        self.write_record("calls", calls=self.calls)
        sys.exit(int(self.has_failed))

    def swap_file(self) -> None:
        self.wait_for_barrier("paused")
        self.run_file_command("migrate", "swapped")
        self.write_file(self.directory / "swapped", "new")
        (self.directory / "has-swapped").mkdir()

    def drain_servers(self) -> None:
        start_time = time.monotonic()
        self.machine.run_administration("server", "drain", *self.arguments.drain)

        def wait_for_drain(server: str) -> None:
            self.machine.run_administration("server", "drain", "--wait", server)
            self.write_record("drained", server=server, duration_s=round(time.monotonic() - start_time, 3))

        with ThreadPoolExecutor(len(self.arguments.drain)) as pool:
            list(pool.map(wait_for_drain, self.arguments.drain))

    def run_event(self, name: str, function: Callable[[], object]) -> None:
        time.sleep(self.arguments.event_delay)
        start_time = time.monotonic()
        self.run_guarded(name, function)
        self.write_record("event", name=name, duration_s=round(time.monotonic() - start_time, 3))

    def start_events(self) -> list[threading.Thread]:
        arguments = self.arguments
        events: dict[str, Callable[[], object]] = {}
        if self.is_coordinator:
            if arguments.swap:
                events["swap"] = self.swap_file
            events["fault window"] = partial(time.sleep, arguments.min_event_duration)
            if arguments.drain:
                events["drain"] = self.drain_servers
            if arguments.migrated_file_count:
                events["migrate"] = partial(self.run_file_command, "migrate", "migrated")
            if arguments.tier:
                events["restore"] = partial(self.run_file_command, "restore", "restored")
        self.event_start.set()
        self.write_record("event_start")
        return [start_thread(partial(self.run_event, *event)) for event in events.items()]

    def write_checkpoint(self, round_index: int) -> None:
        arguments = self.arguments
        options = {
            "file": f"{arguments.name}/checkpoint-{round_index}",
            "seed": round_index + 1,
            "part": self.machine.client_index,
            "part-count": arguments.client_count,
            "processes": arguments.rank_count,
            "total-size": arguments.total_size,
            "transfer-size": arguments.transfer_size,
            "pattern": "strided",
        }
        command = [f"--{name}={value}" for name, value in options.items()] + ["--mpi-order"]
        # The first checkpoint is the data that a drain moves.
        command += ["--keep"] if round_index == 0 else []
        program = arguments.binary_directory.resolve() / "checkpoint"
        output = run_command(program, *command, *self.mounts, timeout_s=arguments.timeout)
        result = json.loads(output.splitlines()[-1])
        self.write_record("checkpoint", round=round_index, has_events=self.event_start.is_set(), **result)

    def write_checkpoints(self) -> None:
        round_index = self.arguments.baseline_round_count
        for baseline_index in range(round_index):
            self.write_checkpoint(baseline_index)
        events = self.start_events()
        while True:
            self.write_checkpoint(round_index)
            marker = self.directory / f"last-round-{round_index}"
            is_last = round_index + 1 - self.arguments.baseline_round_count == self.arguments.max_event_round_count
            if self.is_coordinator and (is_last or not any(event.is_alive() for event in events)):
                marker.mkdir()
            self.wait_for_machines(f"round-{round_index}")
            if marker.exists():
                break
            round_index += 1
        for event in events:
            event.join()

    def run_phases(self) -> None:
        self.prepare_files()
        swap_readers = multiprocessing.get_context("fork").Process(target=self.run_swap_readers, daemon=True)
        if self.arguments.swap:
            swap_readers.start()
        probes = [start_thread(partial(self.probe_mount, index)) for index in range(len(self.mounts))]
        self.write_checkpoints()
        self.load_end.set()
        for probe in probes:
            probe.join()
        if self.arguments.swap:
            swap_readers.join(self.arguments.timeout)
            if swap_readers.exitcode != 0:
                raise RuntimeError(f"the readers of the swapped file have the exit code {swap_readers.exitcode}")
        self.visit_migrated_files(self.verify_file, (self.machine.client_index + 1) % self.arguments.client_count)

    def run_load(self) -> bool:
        """Returns whether no call, command or comparison has failed."""
        self.write_record("start", client_count=self.arguments.client_count)
        try:
            self.run_guarded("load", self.run_phases)
        finally:
            self.signal_paused_mounts(signal.SIGCONT)
        self.write_record("calls", calls=self.calls)
        self.write_record("end", mount_count=self.arguments.mount_count)
        return not self.has_failed


def start_thread(function: Callable[[], None]) -> threading.Thread:
    thread = threading.Thread(target=function, daemon=True)
    thread.start()
    return thread
