"""Shows when the machines finished each phase, and what they did until 90% had finished."""

import csv
import math
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path
from statistics import mean, median

from machine_report import Record, read_records

CPU_COLUMNS = ("stripefs_s", "load_s", "kernel_s", "other_s", "steal_s", "io_wait_s", "idle_s")
RATE_COLUMNS = ("disk_busy_s", "received_mib", "sent_mib", "retransmit_count")
LISTED_MACHINE_COUNT = 3
# A client that sends more in one sample is sending blocks.
MIN_BUSY_MIB = 10

Sample = dict[str, float]


def get_quantile(values: Iterable[float], quantile: float) -> float:
    ordered = sorted(values)
    return ordered[max(math.ceil(quantile * len(ordered)) - 1, 0)]


def read_samples(output_directory: Path) -> dict[str, dict[str, list[Sample]]]:
    """Returns the samples by role and host."""
    samples: dict[str, dict[str, list[Sample]]] = defaultdict(dict)
    for path in output_directory.rglob("samples-*.csv"):
        _, role, host = path.stem.split("-", 2)
        rows = csv.DictReader(path.read_text().splitlines())
        # The last line may have been incomplete when the file was copied.
        samples[role][host] = [{name: float(row[name]) for name in row} for row in rows if all(row.values())]
    return samples


def compute_usage(samples: list[Sample], start_time: float, end_time: float) -> Sample | None:
    """Returns the percentage of the CPUs' time for `CPU_COLUMNS`, and the amount in a second for `RATE_COLUMNS`."""
    totals: Sample = defaultdict(float)
    for sample in samples:
        overlap = min(sample["time"], end_time) - max(sample["time"] - sample["duration_s"], start_time)
        if overlap > 0:
            for name in ("duration_s", *CPU_COLUMNS, *RATE_COLUMNS):
                totals[name] += sample[name] * overlap / sample["duration_s"]
    if not totals:
        return None
    usage = {name: 100 * totals[name] / totals["duration_s"] / samples[0]["cpu_count"] for name in CPU_COLUMNS}
    return usage | {name: totals[name] / totals["duration_s"] for name in RATE_COLUMNS}


def print_usage(label: str, usages: list[Sample]) -> None:
    cpu = (f"{name.removesuffix('_s')} {mean(usage[name] for usage in usages):.0f}%" for name in CPU_COLUMNS)
    rates = (f"{name} {mean(usage[name] for usage in usages):.3g}/s" for name in RATE_COLUMNS)
    print(f"  {label}:", ", ".join([*cpu, *rates]))


def format_finish_times(durations: Iterable[float]) -> str:
    ordered = sorted(durations)
    return f"half {get_quantile(ordered, 0.5):.1f} s, 90% {get_quantile(ordered, 0.9):.1f} s, last {ordered[-1]:.1f} s"


def print_phase(phase: str, parts: list[Record], samples: dict[str, dict[str, list[Sample]]]) -> None:
    start_time = min(part[f"{phase}_start_unix_s"] for part in parts)
    durations = {part["host"]: part[f"{phase}_start_unix_s"] + part[f"{phase}_s"] - start_time for part in parts}
    rate = sum(part[f"{phase}_bytes"] for part in parts) / 2**20 / max(durations.values())
    latencies = {name: [part[f"{phase}_{name}_ms"] for part in parts] for name in ("p50", "p99", "max")}
    print(
        f"round {parts[0]['round']} {phase} at {start_time:.1f}: {rate:.0f} MiB/s; {format_finish_times(durations.values())};",
        f"calls of the median machine: p50 {median(latencies['p50']):.0f} ms, p99 {median(latencies['p99']):.0f} ms;",
        f"slowest {max(latencies['max']):.0f} ms",
    )
    end_time = start_time + get_quantile(durations.values(), 0.9)
    for role, hosts in sorted(samples.items()):
        usages = {host: usage for host in hosts if (usage := compute_usage(hosts[host], start_time, end_time))}
        if not usages:
            continue
        print_usage(f"{len(usages)} {role} machines", list(usages.values()))
        if role == "client":
            for host in sorted(durations.keys() & usages, key=lambda host: -durations[host])[:LISTED_MACHINE_COUNT]:
                print_usage(f"  {host}, finished at {durations[host]:.1f} s", [usages[host]])
        else:
            for host in sorted(usages, key=lambda host: usages[host]["idle_s"])[:LISTED_MACHINE_COUNT]:
                print_usage(f"  {host}, among the busiest", [usages[host]])


def print_network_rates(records: list[Record], clients: dict[str, list[Sample]]) -> None:
    """Prints what the clients sent in the first phase of `network`, which begins once all machines have met."""
    start_time = median(
        next(
            sample["time"]
            for sample in clients[record["host"]]
            if sample["time"] > record["time"] and sample["sent_mib"] > MIN_BUSY_MIB
        )
        for record in records
    )
    end_time = start_time + records[0]["duration_s"] - 1
    usages = [usage for samples in clients.values() if (usage := compute_usage(samples, start_time, end_time))]
    rates = [usage["sent_mib"] for usage in usages]
    print(
        f"plain TCP: {sum(rates):.0f} MiB/s; half of the clients sent at least {get_quantile(rates, 0.5):.0f},",
        f"90% {get_quantile(rates, 0.1):.0f}, and all {min(rates):.0f}",
    )
    print_usage(f"{len(usages)} client machines", usages)


def print_timeline(output_directory: Path, name: str) -> None:
    records, samples = read_records(output_directory, name), read_samples(output_directory)
    rounds = defaultdict(list)
    for record in records["checkpoint"]:
        rounds[record["round"]].append(record)
    for _, parts in sorted(rounds.items()):
        for phase in ("write", "read"):
            print_phase(phase, parts, samples)
    if records["network"]:
        print_network_rates(records["network"], samples["client"])
    if records["drained"]:
        print("drained servers:", format_finish_times(record["duration_s"] for record in records["drained"]))
