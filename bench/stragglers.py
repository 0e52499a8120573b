#!/usr/bin/env python3
"""Runs a checkpoint while each storage server pauses at random, as on a busy hypervisor. Prints one JSON line."""

import argparse
import heapq
import json
import os
import random
import signal
import subprocess
import tempfile
import time
from pathlib import Path

BENCH_DIRECTORY = Path(__file__).resolve().parent
# Pauses have a Pareto distribution with a mean of about 20 ms.
MIN_PAUSE_S, MAX_PAUSE_S, MEAN_PAUSE_S, PAUSE_SHAPE = 0.007, 0.4, 0.02, 1.4


def pause_servers(process_ids: list[int], paused_share: float, benchmark: "subprocess.Popen[bytes]") -> None:
    generator = random.Random(1)
    pause_rate = paused_share / (1 - paused_share) / MEAN_PAUSE_S
    events = sorted((time.monotonic() + generator.expovariate(pause_rate), process_id, True) for process_id in process_ids)
    try:
        while benchmark.poll() is None:
            event_time, process_id, is_pause = heapq.heappop(events)
            time.sleep(max(0, event_time - time.monotonic()))
            os.kill(process_id, signal.SIGSTOP if is_pause else signal.SIGCONT)
            pause_s = min(MIN_PAUSE_S * generator.paretovariate(PAUSE_SHAPE), MAX_PAUSE_S)
            delay_s = pause_s if is_pause else generator.expovariate(pause_rate)
            heapq.heappush(events, (time.monotonic() + delay_s, process_id, not is_pause))
    finally:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)


def run_benchmark(options: argparse.Namespace, root: Path) -> int:
    binary = os.environ.get("STRIPEFS_BINARY", str(BENCH_DIRECTORY.parent / "target/release/stripefs"))
    cluster, program = root / "c", root / "checkpoint"
    command = [binary, "--cluster", str(cluster), "cluster"]
    subprocess.check_call(["gcc", "-O2", "-pthread", "-o", program, BENCH_DIRECTORY / "checkpoint.c"])
    try:
        subprocess.check_output([*command, "up", "--servers", str(options.servers), "--mounts", str(options.mounts)])
        arguments = [str(program), "--pattern", "strided", "--presize", *options.checkpoint_options]
        with tempfile.TemporaryFile() as output_file:
            benchmark = subprocess.Popen([*arguments, *sorted(map(str, cluster.glob("mnt/*")))], stdout=output_file)
            if options.paused_percent:
                process_ids = [int(path.read_text().split()[0]) for path in cluster.glob("nodes/storage-*/pid")]
                pause_servers(process_ids, options.paused_percent / 100, benchmark)
            exit_status = benchmark.wait()
            output_file.seek(0)
            print(json.dumps({"exit_status": exit_status, **json.loads(output_file.read().splitlines()[-1])}))
        return exit_status
    finally:
        subprocess.check_output([*command, "down", "--delete-data"])


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("state_directory", type=Path, help="an existing directory, in which the cluster is created")
    parser.add_argument("checkpoint_options", nargs="*", help="after --, such as --processes 8 --total-size 2G")
    parser.add_argument("--servers", type=int, default=16, help="the number of storage servers")
    parser.add_argument("--mounts", type=int, default=2, help="the number of mounts")
    parser.add_argument("--paused-percent", type=int, default=10, help="of each server's time, below 100")
    return parser.parse_intermixed_args()


if __name__ == "__main__":
    parsed_options = parse_options()
    with tempfile.TemporaryDirectory(dir=parsed_options.state_directory) as directory:
        raise SystemExit(run_benchmark(parsed_options, Path(directory)))
