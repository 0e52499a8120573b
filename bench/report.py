#!/usr/bin/env python3
"""Prints the write bandwidths in a CSV file from `compare` as tables, and plots those on disk."""

import argparse
import csv
from collections import defaultdict
from pathlib import Path
from statistics import median

SYSTEM_COLORS = {
    "stripefs": "#0072b2",
    "baseline": "#56b4e9",
    "ceph": "#d55e00",
    "ceph-4+1": "#cc79a7",
    "moosefs": "#e69f00",
    "roofline": "#999999",
}
CASES = [
    "drain-growing",
    "drain-mpi",
    "drain-small",
    "drain-small-wide",
    "drain",
    "overwrite",
    "segmented",
    "wide-strided",
    "small-strided",
]
BAR_HEIGHT, PLOT_LEFT, PLOT_WIDTH = 15, 180, 480

DETAIL_COLUMNS = {
    "write_s": "Duration (s)",
    "cpu_s_per_gb": "CPU s/GB",
    "p50_ms": "Median (ms)",
    "p99_ms": "p99",
    "max_ms": "Maximum",
    "drain_s": "Drain (s)",
}

Row = dict[str, str]
Rates = dict[tuple[str, str, str], list[int]]


def collect_rates(rows: list[Row]) -> Rates:
    """Returns the rates of the successful runs by medium, case and system."""
    rates: Rates = defaultdict(list)
    for row in rows:
        if row["exit_status"] == "0" and row["case"] in CASES:
            rates[row["medium"], row["case"], row["system"]].append(
                int(row["write_mib_s"])
            )
    return dict(rates)


def format_rates(values: list[int]) -> str:
    if len(values) < 2:
        return "".join(f"{value:,} (one run)" for value in values)
    return f"{median(values):,.0f} ({min(values):,}–{max(values):,})"


def print_table(rates: Rates) -> None:
    print("| Medium | Case | " + " | ".join(SYSTEM_COLORS) + " |")
    print("|---|---|" + "--:|" * len(SYSTEM_COLORS))
    for medium in ("disk", "tmpfs"):
        for case in CASES:
            cells = [
                format_rates(rates.get((medium, case, system), []))
                for system in SYSTEM_COLORS
            ]
            if any(cells):
                print(f"| {medium} | `{case}` | " + " | ".join(cells) + " |")


def format_range(texts: list[str]) -> str:
    values = sorted({float(text) for text in texts if text})
    return "–".join(f"{value:,g}" for value in values[:1] + values[1:][-1:])


def print_details(rows: list[Row]) -> None:
    """Prints the ranges of all runs of stripefs, whether or not they succeeded."""
    groups: dict[tuple[str, str], list[Row]] = defaultdict(list)
    for row in rows:
        if row["system"] == "stripefs":
            groups[row["medium"], row["case"]].append(row)
    headings = " | ".join(DETAIL_COLUMNS.values())
    print(f"| Medium | Case | {headings} | Drain ended first |")
    print("|---|---|" + "--:|" * (len(DETAIL_COLUMNS) + 1))
    for (medium, case), runs in sorted(groups.items()):
        cells = [
            format_range([run.get(column, "") for run in runs])
            for column in DETAIL_COLUMNS
        ]
        count = sum(run.get("drain_ended_first") == "true" for run in runs)
        cells.append(f"{count} of {len(runs)}" if case.startswith("drain") else "")
        print(f"| {medium} | `{case}` | " + " | ".join(cells) + " |")


def draw_plot(rates: Rates) -> str:
    scale = PLOT_WIDTH / max(
        max(values) for key, values in rates.items() if key[0] == "disk"
    )
    elements = [
        '<text x="8" y="18">Write bandwidth on disk in MiB/s: median and range</text>'
    ]
    top = 30
    for case in CASES:
        if not any(("disk", case, system) in rates for system in SYSTEM_COLORS):
            continue
        elements.append(f'<text x="8" y="{top + 11}" font-weight="bold">{case}</text>')
        for system, color in SYSTEM_COLORS.items():
            if not (values := rates.get(("disk", case, system))):
                continue
            low, high = (
                PLOT_LEFT + round(value * scale) for value in (min(values), max(values))
            )
            width = round(median(values) * scale)
            elements += [
                f'<text x="{PLOT_LEFT - 6}" y="{top + 11}" text-anchor="end">{system}</text>',
                f'<rect x="{PLOT_LEFT}" y="{top}" width="{width}" height="{BAR_HEIGHT - 2}" fill="{color}"/>',
                f'<path d="M{low} {top + 6.5}H{high}" stroke="black"/>',
                f'<text x="{high + 6}" y="{top + 11}">{median(values):,.0f}</text>',
            ]
            top += BAR_HEIGHT
        top += BAR_HEIGHT
    size = f'width="{PLOT_LEFT + PLOT_WIDTH + 60}" height="{top}"'
    header = f'<svg xmlns="http://www.w3.org/2000/svg" {size} font-family="sans-serif" font-size="12">'
    return "\n".join([header, f'<rect {size} fill="white"/>', *elements, "</svg>\n"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("csv_path", type=Path)
    parser.add_argument("svg_path", type=Path)
    arguments = parser.parse_args()
    rows = list(csv.DictReader(arguments.csv_path.read_text().splitlines()))
    rates = collect_rates(rows)
    print_table(rates)
    print()
    print_details(rows)
    arguments.svg_path.write_text(draw_plot(rates))


if __name__ == "__main__":
    main()
