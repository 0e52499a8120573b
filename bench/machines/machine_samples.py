"""Records once a second what this machine's CPUs, link and disks have done."""

import os
import time
from collections import Counter
from pathlib import Path

from machine_settings import Machine

KERNEL_THREAD_FLAG = 0x00200000
LOAD_PROGRAMS = ("checkpoint", "python3", "machine.py", "s3_server")
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


def classify_process(name: str, flags: int) -> str:
    if flags & KERNEL_THREAD_FLAG:
        return "kernel_s"
    if name.startswith("stripefs"):
        return "stripefs_s"
    return "load_s" if name in LOAD_PROGRAMS else "other_s"


def read_processes() -> tuple[dict[tuple[str, str], int], int]:
    """Returns the CPU ticks by category and process ID, and the resident pages of stripefs."""
    ticks, page_count = {}, 0
    for process_id in filter(str.isdigit, os.listdir("/proc")):
        try:
            name, _, rest = Path(f"/proc/{process_id}/stat").read_text().partition("(")[2].rpartition(")")
        except OSError:
            continue
        fields = rest.split()
        category = classify_process(name, int(fields[6]))
        ticks[category, process_id] = int(fields[11]) + int(fields[12])
        page_count += int(fields[21]) if category == "stripefs_s" else 0
    return ticks, page_count


def read_table(path: str) -> list[list[str]]:
    return [line.split() for line in Path(path).read_text().replace(":", " ").splitlines()]


def read_counters() -> dict[str, float]:
    """Takes the busiest link and disk, since a tunnel or a loop device repeats the traffic of another."""
    idle_ticks, io_wait_ticks, _, _, steal_ticks = map(int, read_table("/proc/stat")[0][4:9])
    links = [row for row in read_table("/proc/net/dev")[2:] if row[0] != "lo"]
    disks = read_table("/proc/diskstats")
    tcp = dict(zip(*(row for row in read_table("/proc/net/snmp") if row[0] == "Tcp"), strict=True))
    return {
        "idle_s": idle_ticks / TICKS_PER_SECOND,
        "io_wait_s": io_wait_ticks / TICKS_PER_SECOND,
        "steal_s": steal_ticks / TICKS_PER_SECOND,
        "received_mib": max(int(row[1]) for row in links) / 2**20,
        "sent_mib": max(int(row[9]) for row in links) / 2**20,
        "retransmit_count": int(tcp["RetransSegs"]),
        "disk_busy_s": max(int(row[12]) for row in disks) / 1000,
    }


def record_samples(machine: Machine) -> None:
    """Runs until it is killed. Each line has the changes since the previous one, and the resident memory."""
    with (machine.output_directory / f"samples-{machine.role}-{machine.host}.csv").open("a", buffering=1) as output:
        old_counters, (old_ticks, _), old_time = read_counters(), read_processes(), time.time()
        categories = ["stripefs_s", "load_s", "kernel_s", "other_s"]
        if output.tell() == 0:
            print("time", "duration_s", "cpu_count", "memory_mib", *categories, *old_counters, sep=",", file=output)
        while True:
            time.sleep(1)
            counters, (ticks, page_count), now = read_counters(), read_processes(), time.time()
            used_ticks: Counter[str] = Counter()
            for key, count in ticks.items():
                used_ticks[key[0]] += max(count - old_ticks.get(key, 0), 0)
            values = [now - old_time, os.cpu_count() or 1, page_count * os.sysconf("SC_PAGE_SIZE") >> 20]
            values += [used_ticks[category] / TICKS_PER_SECOND for category in categories]
            values += [counters[name] - old_counters[name] for name in counters]
            print(f"{now:.2f}", *(f"{round(value, 2):g}" for value in values), sep=",", file=output)
            old_counters, old_ticks, old_time = counters, ticks, now
