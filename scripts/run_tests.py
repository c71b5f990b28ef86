#!/usr/bin/env python3
"""Runs a build's tests with ctest, longest first, and says what was skipped or failed.

Arguments that are not listed here go to ctest.
"""
import argparse
import os
import re
import subprocess
import sys
from collections import Counter
from pathlib import Path
from xml.etree import ElementTree

import durations

CTEST_FLAGS = ["--output-on-failure", "--test-output-truncation", "head", "--no-tests=error"]
# What a skipped case prints, and what GoogleTest prints for GTEST_SKIP() << reason.
REASON = re.compile(r"^(?:skipped: |.*: Skipped\n)(.+)", re.MULTILINE)
# Where a failed case has left its programs' logs.
LOGS = re.compile(r"^logs: .+", re.MULTILINE)
NO_PRIVILEGE = "it needs privileges"
# The folders whose tests are of whole programs, in real time.
SLOW_LABELS = "^(adversary|bcoin|cases|client_cli|e2e|gate|lab|library)$"


def why_skipped(test: ElementTree.Element) -> str | None:
    """None if the test passed or failed. ctest also calls one skipped that it could not start."""
    mark = test.find("skipped")
    if mark is None or not mark.attrib["message"].startswith("SKIP_"):
        return None
    reasons = REASON.findall(test.findtext("system-out", ""))
    return str(reasons[-1]) if reasons else f"{test.attrib['name']} gave no reason"


def record_durations(tests: list[ElementTree.Element]) -> None:
    """ctest measures no processor time, so a test that is new counts as busy throughout."""
    record = durations.read()
    for test in tests:
        name, seconds = test.attrib["name"], float(test.attrib["time"])
        record[name] = record.get(name, durations.Duration(0, seconds))._replace(seconds=seconds)
    durations.write(record)


def sum_up(tests: list[ElementTree.Element], all_privileges: bool) -> bool:
    """Prints the reasons for skipping, what failed and the counts. True if nothing failed."""
    skipped: Counter[str] = Counter()
    failed = []
    for test in tests:
        if test.attrib["status"] == "run":
            continue
        reason = why_skipped(test)
        if reason is None:
            logs = LOGS.findall(test.findtext("system-out", ""))
            failed.append(", ".join([test.attrib["name"], *logs]))
        elif all_privileges and reason.startswith(NO_PRIVILEGE):
            failed.append(f"{test.attrib['name']} was skipped: {reason}")
        else:
            skipped[reason] += 1
    for reason, count in skipped.most_common():
        print(f"Skipped {count}: {reason}")
    for name in failed:
        print(f"FAILED: {name}")
    passed = len(tests) - len(failed) - skipped.total()
    print(f"{passed} passed, {len(failed)} failed, {skipped.total()} skipped")
    return not failed


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("build", type=lambda text: Path(text).resolve())
    parser.add_argument("--quick", action="store_true", help="leave out tests of whole programs")
    parser.add_argument(
        "--all-privileges", action="store_true", help="fail a test that lacks a privilege"
    )
    parser.add_argument(
        "--record-durations", action="store_true", help="update tests/durations.txt from this run"
    )
    args, for_ctest = parser.parse_known_args()

    history = args.build / "Testing/Temporary/CTestCostData.txt"
    history.parent.mkdir(parents=True, exist_ok=True)
    record = durations.read()  # ctest's own format has a name, the number of runs, and their mean.
    history.write_text("".join(f"{name} 1 {record[name].seconds}\n" for name in record))
    report = args.build / "Testing/results.xml"
    report.unlink(missing_ok=True)
    command = ["ctest", "--test-dir", str(args.build), "--output-junit", str(report), *CTEST_FLAGS]
    cores = len(os.sched_getaffinity(0))
    if args.quick:
        command += ["--parallel", str(cores), "--label-exclude", SLOW_LABELS]
    else:  # A light case counts as one core, but takes two while its programs start.
        command += ["--parallel", str(max(cores - 1, 1))]
    code = subprocess.run(command + for_ctest, check=False).returncode
    if not report.exists():  # It only listed the tests, or refused its arguments.
        return code

    tests = ElementTree.parse(report).findall("testcase")
    if args.record_durations:
        record_durations(tests)
    return code if sum_up(tests, args.all_privileges) else 1


if __name__ == "__main__":
    sys.exit(main())
