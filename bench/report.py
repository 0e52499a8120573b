#!/usr/bin/env python3
"""Prints the write bandwidths in a CSV file from `compare` as a table, and plots those on disk."""

import argparse
import csv
from collections import defaultdict
from pathlib import Path
from statistics import median

SYSTEM_COLORS = {
    "stripefs": "#0072b2",
    "baseline": "#56b4e9",
    "ceph": "#d55e00",
    "moosefs": "#e69f00",
}
CASES = [
    "drain-growing",
    "drain-small",
    "drain",
    "segmented",
    "wide-strided",
    "small-strided",
]
BAR_HEIGHT, PLOT_LEFT, PLOT_WIDTH = 15, 180, 480

Rates = dict[tuple[str, str, str], list[int]]


def load_rates(path: Path) -> Rates:
    """Returns the rates of the successful runs by medium, case and system."""
    rates: Rates = defaultdict(list)
    for row in csv.DictReader(path.read_text().splitlines()):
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


def draw_plot(rates: Rates) -> str:
    scale = PLOT_WIDTH / max(
        max(values) for key, values in rates.items() if key[0] == "disk"
    )
    elements = [
        '<text x="8" y="18">Write bandwidth on disk in MiB/s: median and range</text>'
    ]
    top = 30
    for case in CASES:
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
    rates = load_rates(arguments.csv_path)
    print_table(rates)
    arguments.svg_path.write_text(draw_plot(rates))


if __name__ == "__main__":
    main()
