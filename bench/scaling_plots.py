#!/usr/bin/env python3
"""Draws the plots of journal/full-size.md from the CSV files in bench/results."""

import csv
import math
from collections import defaultdict
from pathlib import Path
from statistics import median

ROOT = Path(__file__).resolve().parent.parent
COLORS = ["#0072b2", "#d55e00", "#009e73", "#777777"]
LEFT, TOP, WIDTH, HEIGHT, LEGEND_WIDTH, BOTTOM = 60, 30, 520, 200, 210, 45

Series = dict[str, list[tuple[float, float]]]


def load_series(name: str, key: str, x_column: str, y_column: str) -> Series:
    """Returns one line for each value of `key`, through the median at each x."""
    values: dict[tuple[str, float], list[float]] = defaultdict(list)
    text = (ROOT / "bench/results" / name).read_text()
    for row in csv.DictReader(text.splitlines()):
        values[row[key], float(row[x_column])].append(float(row[y_column]))
    series: Series = defaultdict(list)
    for (label, x), samples in values.items():
        series[label].append((x, median(samples)))
    return {label: sorted(points) for label, points in series.items()}


def list_ticks(maximum: float) -> list[float]:
    """Returns at most 7 round values from 0, of which the last covers `maximum`."""
    power = 10.0 ** math.floor(math.log10(maximum / 6))
    step = next(power * m for m in (1, 2, 5, 10) if power * m * 6 >= maximum)
    return [step * index for index in range(math.ceil(maximum / step) + 1)]


def draw_panel(title: str, x_label: str, series: Series) -> list[str]:
    x_ticks = list_ticks(max(x for points in series.values() for x, _ in points))
    y_ticks = list_ticks(max(y for points in series.values() for _, y in points))

    def scale_x(x: float) -> float:
        return round(LEFT + WIDTH * x / x_ticks[-1], 1)

    def scale_y(y: float) -> float:
        return round(TOP + HEIGHT * (1 - y / y_ticks[-1]), 1)

    def draw_text(x: float, y: float, anchor: str, text: str) -> str:
        return f'<text x="{x:g}" y="{y:g}" text-anchor="{anchor}">{text}</text>'

    elements = [
        draw_text(8, 16, "start", title),
        draw_text(LEFT + WIDTH / 2, TOP + HEIGHT + 34, "middle", x_label),
    ]
    for x in x_ticks:
        elements.append(draw_text(scale_x(x), TOP + HEIGHT + 16, "middle", f"{x:,g}"))
    for y in y_ticks:
        elements.append(f'<path d="M{LEFT} {scale_y(y)}h{WIDTH}" stroke="#dddddd"/>')
        elements.append(draw_text(LEFT - 6, scale_y(y) + 4, "end", f"{y:,g}"))
    for index, (label, points) in enumerate(series.items()):
        stroke = f'fill="none" stroke="{COLORS[index]}" stroke-width="1.5"'
        path = " ".join(f"{scale_x(x)},{scale_y(y)}" for x, y in points)
        legend_x, legend_y = LEFT + WIDTH + 16, TOP + 18 * index
        elements += [
            f'<polyline points="{path}" {stroke}/>',
            f'<path d="M{legend_x} {legend_y}h16" {stroke}/>',
            draw_text(legend_x + 22, legend_y + 4, "start", label),
        ]
    return elements


def write_plot(name: str, panels: list[list[str]]) -> None:
    panel_height = TOP + HEIGHT + BOTTOM
    size = (
        f'width="{LEFT + WIDTH + LEGEND_WIDTH}" height="{panel_height * len(panels)}"'
    )
    lines = [
        f'<svg xmlns="http://www.w3.org/2000/svg" {size} font-family="sans-serif" font-size="12">',
        f'<rect {size} fill="white"/>',
    ]
    for index, panel in enumerate(panels):
        lines += [
            f'<g transform="translate(0 {panel_height * index})">',
            *panel,
            "</g>",
        ]
    (ROOT / "journal" / name).write_text("\n".join([*lines, "</svg>\n"]))


def main() -> None:
    totals = load_series("scaling-bandwidth.csv", "measure", "servers", "mb_s")
    per_server = {
        label: [(count, rate / count) for count, rate in points]
        for label, points in totals.items()
    }
    write_plot(
        "scaling-bandwidth.svg",
        [
            draw_panel("Total bandwidth in MB/s", "storage servers", totals),
            draw_panel("Bandwidth per server in MB/s", "storage servers", per_server),
        ],
    )
    timelines = [
        ("Checkpoint writes in MB/s", "mb_s"),
        ("Longest call of any client in ms, at its end", "max_ms"),
    ]
    write_plot(
        "scaling-main-job.svg",
        [
            draw_panel(
                title,
                "seconds since the first write",
                load_series("scaling-main-job.csv", "run", "second", column),
            )
            for title, column in timelines
        ],
    )


if __name__ == "__main__":
    main()
