#!/usr/bin/env python3
"""Show that run.py rejects every result except a case's own symptom. Needs root."""

import contextlib
import io
import os
import tempfile
import unittest
from pathlib import Path

import run
from run import Case, Verdict


class RunnerTest(unittest.TestCase):
    def create_case(self, source: str, is_intermittent: bool = False) -> Case:
        script_path = Path(self.enterContext(tempfile.TemporaryDirectory())) / "mock.py"
        script_path.write_text(source)
        return Case(script_path, "actual: EDQUOT$", is_intermittent)

    def get_verdict(self, case: Case, timeout: float = run.TIMEOUT_SECONDS) -> Verdict:
        return run.run_case(case, Path("unused"), list(os.sched_getaffinity(0)), timeout)[0]

    def test_only_the_symptom_is_an_expected_failure(self) -> None:
        for source, expected in [
            ("print('actual: EDQUOT'); exit(1)", Verdict.EXPECTED_FAILURE),
            ("print('actual: EIO'); exit(1)", Verdict.OTHER_SYMPTOM),
            ("print('actual: EDQUOT'); print('actual: EIO'); exit(1)", Verdict.OTHER_SYMPTOM),
            ("raise OSError('actual: EDQUOT')", Verdict.OTHER_SYMPTOM),
            ("print('actual: EDQUOT'); exit(2)", Verdict.SETUP_FAILURE),
        ]:
            for is_intermittent in (False, True):
                self.assertEqual(self.get_verdict(self.create_case(source, is_intermittent)), expected, source)

    def test_only_an_intermittent_case_is_not_fixed_by_a_pass(self) -> None:
        self.assertEqual(self.get_verdict(self.create_case("")), Verdict.FIXED)
        self.assertEqual(self.get_verdict(self.create_case("", is_intermittent=True)), Verdict.NOT_TRIGGERED)

    def test_a_hung_case_times_out(self) -> None:
        case = self.create_case("import time; print('actual: EDQUOT', flush=True); time.sleep(600)")
        self.assertEqual(self.get_verdict(case, timeout=1), Verdict.TIMEOUT)

    def test_rejected_verdicts_are_counted(self) -> None:
        cases = [self.create_case(source) for source in ("print('actual: EDQUOT'); exit(1)", "", "exit(1)", "exit(2)")]
        with contextlib.redirect_stdout(io.StringIO()):
            self.assertEqual(run.run_cases(cases, Path("unused")), 3)

    def test_an_intermittent_case_is_repeated_until_it_shows(self) -> None:
        source = """
from pathlib import Path
with Path(__file__).with_suffix('.count').open('a') as counter:
    counter.write('x')
    if counter.tell() == 3:
        print('actual: EDQUOT')
        exit(1)
"""
        for is_intermittent, max_attempt_count, expected_failure_count in [(True, 3, 0), (True, 2, 1), (False, 3, 1)]:
            with contextlib.redirect_stdout(io.StringIO()):
                failure_count = run.run_cases([self.create_case(source, is_intermittent)], Path("unused"), max_attempt_count)
            self.assertEqual(failure_count, expected_failure_count)

    def test_differing_names_are_reported(self) -> None:
        markdown = "## Hangs\n\n| `mv` | `EDQUOT` | `first`, `second` |\n\nUse `third`.\n"
        names_by_source = {"table": run.parse_documented_names(markdown), "manifest": {"first", "third"}}
        self.assertEqual(run.list_name_mismatches(names_by_source), ["table lacks third", "manifest lacks second"])


if __name__ == "__main__":
    unittest.main()
