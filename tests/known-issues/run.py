#!/usr/bin/env python3
"""Run the expected-failure tests of docs/known-issues.md, and check that each shows its own symptom. Needs root."""

import argparse
import enum
import os
import queue
import re
import subprocess
import sys
import tempfile
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

SUITE_DIRECTORY = Path(__file__).resolve().parent
CASE_DIRECTORY = SUITE_DIRECTORY / "cases"
TABLE_PATH = SUITE_DIRECTORY.parent.parent / "docs" / "known-issues.md"
CPUS_PER_CASE = 4
TIMEOUT_SECONDS = 420
DEFAULT_ATTEMPT_COUNT = 30
# The end of the namespaces removes a case's processes, mounts and data. As process 1, the shell reaps the daemons.
ISOLATION_COMMAND = [
    *("unshare", "--net", "--mount", "--pid", "--kill-child", "--mount-proc"),
    *("bash", "-c", 'mount -t tmpfs -o mode=755 tmpfs "$0" || exit 2; "$@"; exit'),
]


@dataclass(frozen=True)
class Case:
    """An entry of manifest.toml."""

    script_path: Path
    symptom: str
    is_intermittent: bool = False
    cpu_count: int = CPUS_PER_CASE


class Verdict(enum.Enum):
    EXPECTED_FAILURE = "failed as expected"
    NOT_TRIGGERED = "FAILED: the intermittent bug did not show: improve the case, or remove it if the bug is fixed"
    FIXED = "FAILED: the bug is fixed: remove it from cases/, manifest.toml and docs/known-issues.md"
    OTHER_SYMPTOM = "FAILED: the symptom differs from manifest.toml"
    SETUP_FAILURE = "FAILED: the set-up failed"
    TIMEOUT = "FAILED: timeout"

    def is_accepted(self) -> bool:
        return self is Verdict.EXPECTED_FAILURE


def load_cases() -> dict[str, Case]:
    manifest = tomllib.loads((SUITE_DIRECTORY / "manifest.toml").read_text())
    return {name: Case(CASE_DIRECTORY / f"{name}.py", **fields) for name, fields in manifest.items()}


def parse_documented_names(markdown: str) -> set[str]:
    """Return the names in the last column of the tables in `markdown`."""
    last_cells = re.findall(r"^\|.*\|(.*)\|$", markdown, re.MULTILINE)
    return set(re.findall(r"`(\w+)`", " ".join(last_cells)))


def list_name_mismatches(names_by_source: dict[str, set[str]]) -> list[str]:
    all_names = {name for names in names_by_source.values() for name in names}
    return [f"{source} lacks {name}" for source, names in names_by_source.items() for name in sorted(all_names - names)]


def get_last_line(output: str) -> str:
    return output.rstrip().rpartition("\n")[2]


def classify_result(case: Case, exit_status: int | None, standard_output: str) -> Verdict:
    match exit_status:
        case None:
            return Verdict.TIMEOUT
        case 0:
            return Verdict.NOT_TRIGGERED if case.is_intermittent else Verdict.FIXED
        case 1 if re.search(case.symptom, get_last_line(standard_output)):
            return Verdict.EXPECTED_FAILURE
        case 1:
            return Verdict.OTHER_SYMPTOM
        case _:
            return Verdict.SETUP_FAILURE


def run_case(case: Case, binary_path: Path, cpus: list[int], timeout: float = TIMEOUT_SECONDS) -> tuple[Verdict, str]:
    """Return the verdict, and the script's standard error followed by its standard output."""
    environment = {**os.environ, "PYTHONPATH": str(SUITE_DIRECTORY / "support"), "PYTHONDONTWRITEBYTECODE": "1"}
    # A pipe would stay open while a process is blocked in a hung mount, so the output goes to files.
    with (
        tempfile.TemporaryDirectory(prefix="case-") as scratch_directory,
        tempfile.TemporaryFile("w+", errors="replace") as output_file,
        tempfile.TemporaryFile("w+", errors="replace") as error_file,
    ):
        command = ["taskset", "--cpu-list", ",".join(map(str, cpus)), *ISOLATION_COMMAND, scratch_directory]
        command += [sys.executable, str(case.script_path), str(binary_path), scratch_directory]
        try:
            exit_status = subprocess.call(
                command, stdin=subprocess.DEVNULL, stdout=output_file, stderr=error_file, env=environment, timeout=timeout
            )
        except subprocess.TimeoutExpired:
            exit_status = None
        output_file.seek(0)
        error_file.seek(0)
        standard_output = output_file.read()
        return classify_result(case, exit_status, standard_output), error_file.read() + standard_output


def repeat_case(case: Case, binary_path: Path, cpus: list[int], max_attempt_count: int) -> tuple[Verdict, str, int]:
    """Repeat an intermittent `case` while it passes. Return the last verdict and output, and the number of attempts."""
    attempt_count = 0
    while True:
        verdict, output = run_case(case, binary_path, cpus)
        attempt_count += 1
        if verdict is not Verdict.NOT_TRIGGERED or attempt_count >= max_attempt_count:
            return verdict, output, attempt_count


def run_cases(cases: list[Case], binary_path: Path, max_attempt_count: int = DEFAULT_ATTEMPT_COUNT) -> int:
    """Run `cases` concurrently, each on CPUs of its own, and return the number of rejected verdicts."""
    all_cpus = sorted(os.sched_getaffinity(0))
    idle_cpu_sets: queue.Queue[list[int]] = queue.Queue()
    cpu_count = max(case.cpu_count for case in cases)
    for index in range(max(1, len(all_cpus) // cpu_count)):
        idle_cpu_sets.put(all_cpus[index * cpu_count : (index + 1) * cpu_count])

    def report_case(case: Case) -> Verdict:
        cpus, start_time = idle_cpu_sets.get(), time.monotonic()
        try:
            verdict, output, attempt_count = repeat_case(case, binary_path, cpus, max_attempt_count)
        finally:
            idle_cpu_sets.put(cpus)
        details = f"    {get_last_line(output)}" if verdict.is_accepted() else output
        cost = f"attempt {attempt_count}, {time.monotonic() - start_time:.0f} s"
        print(f"{case.script_path.stem}: {verdict.value} ({cost})\n{details}", flush=True)
        return verdict

    with ThreadPoolExecutor(idle_cpu_sets.qsize()) as executor:
        return sum(not verdict.is_accepted() for verdict in executor.map(report_case, cases))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the stripefs to test")
    parser.add_argument("names", nargs="*", help="the cases to run; the default is all deterministic ones")
    parser.add_argument("--intermittent", action="store_true", help="make the intermittent cases the default")
    parser.add_argument("--attempts", type=int, default=DEFAULT_ATTEMPT_COUNT, help="the most runs of an intermittent case")
    arguments, cases = parser.parse_args(), load_cases()
    names_by_source = {
        "manifest.toml": set(cases),
        "cases/": {path.stem for path in CASE_DIRECTORY.glob("*.py")},
        "docs/known-issues.md": parse_documented_names(TABLE_PATH.read_text()),
    }
    if mismatches := list_name_mismatches(names_by_source):
        sys.exit("\n".join(mismatches))
    if unknown_names := set(arguments.names) - set(cases):
        parser.error(f"unknown names: {', '.join(sorted(unknown_names))}")
    if not arguments.binary.is_file():
        parser.error(f"binary={arguments.binary} is not a file")
    if os.geteuid() != 0:
        parser.error("the cases create namespaces and mounts, and must run as root")
    default_names = [name for name, case in cases.items() if case.is_intermittent == arguments.intermittent]
    selected_cases = [cases[name] for name in arguments.names or default_names]
    failure_count = 0
    for cpu_count in sorted({case.cpu_count for case in selected_cases}):
        batch = [case for case in selected_cases if case.cpu_count == cpu_count]
        failure_count += run_cases(batch, arguments.binary.resolve(), arguments.attempts)
    print(f"known issues: {len(selected_cases) - failure_count} as expected, {failure_count} unexpected")
    return int(failure_count > 0)


if __name__ == "__main__":
    sys.exit(main())
