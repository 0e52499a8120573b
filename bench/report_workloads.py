#!/usr/bin/env python3
"""Reads the JSON lines of workloads, library_benchmark or commands, and prints their medians and ranges."""

import json
import statistics
import sys
from collections import defaultdict


def format_number(number: float) -> str:
    rounded = float(f"{number:.3g}")
    return f"{rounded:,.0f}" if rounded >= 100 else f"{rounded:g}"


def format_cell(values: list[float]) -> str:
    if len(values) < 2:
        return "".join(map(format_number, values))
    median, lowest, highest = (format_number(select(values)) for select in (statistics.median, min, max))
    return f"{median} ({lowest}\N{EN DASH}{highest})"


def main() -> None:
    rows: dict[tuple[str, str], dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    for result in map(json.loads, sys.stdin):
        value = result.get("rate", result["seconds"])
        rows[result["case"], result.get("unit", "s")][result["system"]].append(value)
    systems = list(dict.fromkeys(system for row in rows.values() for system in row))
    print("| Case | Unit |", " | ".join(systems), "|")
    print("|---|---|" + "--:|" * len(systems))
    for (case, unit), row in rows.items():
        print(f"| `{case}` | {unit} |", " | ".join(format_cell(row[system]) for system in systems), "|")


if __name__ == "__main__":
    main()
