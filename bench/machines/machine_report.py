"""Merges the records of all client machines, and lists what violates the promises."""

import json
from collections import defaultdict
from pathlib import Path
from statistics import median
from typing import Any

STALL_LIMIT_S = 5.0
SLOW_CALL_KEYS = ("host", "time", "name", "duration_s")
CHECKPOINT_CALLS = ("write", "read", "open", "fsync")

Record = dict[str, Any]


def read_records(output_directory: Path, name: str) -> dict[str, list[Record]]:
    """Groups the records of the load `name` by their kind."""
    records = defaultdict(list)
    for path in output_directory.rglob(f"{name}.jsonl"):
        for line in path.read_text().splitlines():
            record = json.loads(line)
            records[record["kind"]].append(record)
    return records


def build_report(output_directory: Path, name: str) -> Record:
    records = read_records(output_directory, name)
    failures = [f"{record['host']}: {record['name']}: {record['error']}" for record in records["failure"]]
    client_count = max((record["client_count"] for record in records["start"]), default=1)
    if len(records["end"]) != client_count:
        failures.append(f"{len(records['end'])} of {client_count} client machines have finished")

    max_durations: dict[str, float] = defaultdict(float)
    for record in records["calls"]:
        for call, (_, duration) in record["calls"].items():
            max_durations[call] = max(max_durations[call], round(duration, 3))
    rounds = defaultdict(list)
    for record in records["checkpoint"]:
        rounds[record["has_events"], record["round"]].append(record)
        for call in CHECKPOINT_CALLS:
            key = f"checkpoint {call}"
            max_durations[key] = max(max_durations[key], round(record[f"{call}_max_ms"] / 1000, 3))
    failures += [f"{call} took {duration} s" for call, duration in max_durations.items() if duration >= STALL_LIMIT_S]

    rates: dict[bool, list[float]] = {False: [], True: []}
    for (has_events, _), parts in sorted(rounds.items()):
        size = sum(part["write_bytes"] for part in parts)
        start_time = min(part["write_start_unix_s"] for part in parts)
        end_time = max(part["write_start_unix_s"] + part["write_s"] for part in parts)
        rates[has_events].append(round(size / 2**20 / (end_time - start_time), 1))
    has_both_rates = rates[False] and rates[True]
    slowest_calls = sorted(records["slow_call"], key=lambda record: -record["duration_s"])[:10]
    events = sorted(records["event"], key=lambda record: record["duration_s"])
    return {
        "failure_count": len(failures),
        "failures": failures[:20],
        "mount_count": sum(record["mount_count"] for record in records["end"]),
        "small_call_count": sum(count for record in records["calls"] for count, _ in record["calls"].values()),
        "baseline_mib_s": rates[False],
        "event_mib_s": rates[True],
        "median_ratio": round(median(rates[True]) / median(rates[False]), 2) if has_both_rates else None,
        "event_s": {record["name"]: record["duration_s"] for record in events},
        "max_call_s": max_durations,
        "slowest_small_calls": [" ".join(str(call[key]) for key in SLOW_CALL_KEYS) for call in slowest_calls],
    }
