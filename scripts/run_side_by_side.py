#!/usr/bin/env python3
"""Runs the tests of several builds, in three lanes that are each a ctest of their own.

They run in turn, and each test gets the cores that it asks for. With --dense they run side by side,
packed by the processor time that each test took before:

  cases         on their own set of cores, where a light one counts as half a core
  real-time     all other tests that may have deadlines, on the other cores
  simulated     on every core at idle priority, since waiting cannot change their result

ThreadSanitizer leaves out each story that has just been seen to start no thread in the main build.
A machine that is too small for two sets runs the lanes in turn. Arguments that are not listed here
go to ctest, to choose the tests.
 journal/ci.md has the reasons and the measurements.
"""
import argparse
import json
import math
import os
import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any
from xml.etree import ElementTree

import durations
from durations import Duration
from run_tests import CTEST_FLAGS, SLOW_LABELS, sum_up

TIMED = Path(__file__).resolve().parent / "timed.py"
MAIN_BUILD, THREAD_BUILD = "build", "build-tsan"
WATCH_THREADS = ["strace", "--follow-forks", "--seccomp-bpf", "--trace=clone,clone3", "--output"]
SLOTS_A_CORE = 4
# A test is given this many times the cores that it took on average, for its bursts.
SLACK = 1.5
# Tests with these labels get all the cores that they ask for.
FIXED_SHARES = {"timed", "lab", "gate", "simulated"}
# Neither set is smaller than the widest test, which is the lab's.
SMALLEST_SET = 8
# Guesses for tests that are not on record.
NEW_CASE_SECONDS, NEW_PROGRAM_SECONDS, NEW_UNIT_SECONDS = 15, 2, 0.3
SANITIZER_SLOWDOWN = 2


@dataclass
class Test:
    build: Path
    name: str
    command: list[str]
    properties: dict[str, Any]
    recorded: Duration | None
    dense: bool = False

    @property
    def lane(self) -> str:
        labels = self.properties["LABELS"]
        return next((lane for lane in ("cases", "simulated") if lane in labels), "real-time")

    def story_of(self, build: str) -> str | None:
        """Its filter, if it is a story in that build. Unlike a name, that is the same in all."""
        is_story = self.build.name == build and "attacks" in self.properties["LABELS"]
        return self.command[1] if is_story else None

    @property
    def seconds(self) -> float:
        if self.recorded:
            return self.recorded.seconds
        if self.lane == "cases":
            return NEW_CASE_SECONDS
        is_of_programs = any(re.match(SLOW_LABELS, label) for label in self.properties["LABELS"])
        return NEW_PROGRAM_SECONDS if is_of_programs else NEW_UNIT_SECONDS

    @property
    def slots(self) -> int:
        """A test that is not on record gets all that it asks for. No other gets under half."""
        asked = int(self.properties.get("PROCESSORS", 1))
        is_fixed = not self.dense or FIXED_SHARES.intersection(self.properties["LABELS"])
        if not self.recorded or is_fixed:
            return asked * SLOTS_A_CORE
        needed = SLACK * self.recorded.processor_seconds / self.recorded.seconds
        return math.ceil(min(max(needed, asked / 2), max(asked, 2)) * SLOTS_A_CORE)


@dataclass
class Lane:
    name: str
    tests: list[Test]
    cores: list[int] = field(default_factory=list)
    width: int = 0  # The cores that its tests may count on together.

    @property
    def core_seconds(self) -> float:
        return sum(test.slots * test.seconds for test in self.tests) / SLOTS_A_CORE


def list_tests(build: Path, choice: list[str], record: dict[str, Duration]) -> list[Test]:
    """Also runs the fixtures' set-ups, which tests in more than one lane need."""
    command = ["ctest", "--test-dir", str(build), "--show-only=json-v1", *choice]
    tests = []
    for entry in json.loads(subprocess.check_output(command))["tests"]:
        properties = {each["name"]: each["value"] for each in entry["properties"]}
        if properties.pop("FIXTURES_SETUP", None):
            subprocess.run(entry["command"], check=True)
        for key in "FIXTURES_REQUIRED", "DEPENDS":
            properties.pop(key, None)
        if (build / "libraries").is_dir():
            properties.setdefault("ENVIRONMENT", []).append(f"LD_LIBRARY_PATH={build}/libraries")
        name = entry["name"] if build.name == MAIN_BUILD else f"{build.name}:{entry['name']}"
        recorded = record.get(name)
        if not recorded and (plain := record.get(entry["name"])):
            recorded = Duration(plain.seconds, plain.processor_seconds * SANITIZER_SLOWDOWN)
        tests.append(Test(build, name, entry["command"], properties, recorded))
    return tests


def share_out(cases: Lane, others: Lane, simulated: Lane, cores: list[int], dense: bool) -> bool:
    """Gives each lane its cores. True if they can run side by side."""
    for lane in cases, others, simulated:
        lane.cores, lane.width = cores, max(len(cores) - 1, 1)
    simulated.width = len(cores)
    if not dense or len(cores) < 2 * SMALLEST_SET:
        return False
    if cases.tests and others.tests:
        share = cases.core_seconds / (cases.core_seconds + others.core_seconds)
        count = min(max(round(share * len(cores)), SMALLEST_SET), len(cores) - SMALLEST_SET)
        cases.cores, others.cores = cores[:count], cores[count:]
        cases.width, others.width = count, len(cores) - count
    return True


def quoted(value: Any) -> str:
    return f"[==[{';'.join(value) if isinstance(value, list) else value}]==]"


def write_for_ctest(lane: Lane, folder: Path, timings: Path) -> None:
    """ctest starts the first test that fits, so a wide one behind narrow ones would wait to the
    end. Hence the widest go first, and among equals the longest.
    """
    lines = []
    for rank, test in enumerate(sorted(lane.tests, key=lambda test: (test.slots, test.seconds))):
        properties = test.properties | {"PROCESSORS": test.slots, "COST": rank + 1}
        command = test.command
        if test.lane == "simulated":
            command = ["chrt", "--idle", "0", *command]
            properties["TIMEOUT"] *= 3
        words = test.name, TIMED, timings, test.name, *command
        pairs = " ".join(f"{key} {quoted(value)}" for key, value in properties.items())
        lines.append(f"add_test({' '.join(map(quoted, words))})\n")
        lines.append(f"set_tests_properties({quoted(test.name)} PROPERTIES {pairs})\n")
    (folder / "CTestTestfile.cmake").write_text("".join(lines))


def run(lane: Lane, work: Path) -> list[ElementTree.Element]:
    if not lane.tests:
        return []
    folder = work / lane.name
    folder.mkdir()
    write_for_ctest(lane, folder, work / "timings.txt")
    command = ["taskset", "--cpu-list", ",".join(map(str, lane.cores))]
    command += ["ctest", "--test-dir", str(folder), "--output-junit", "results.xml", *CTEST_FLAGS]
    began = time.monotonic()
    with open(folder / "output.log", "w") as log:
        subprocess.run([*command, "--parallel", str(lane.width * SLOTS_A_CORE)], stdout=log)
    print((folder / "output.log").read_text(errors="replace"), end="")
    print(f"TIME: {lane.name} took {time.monotonic() - began:.0f} s on {len(lane.cores)} cores")
    results = ElementTree.parse(folder / "results.xml").findall("testcase")
    assert len(results) == len(lane.tests), f"ctest did not run all of {lane.name}"
    return results


def run_simulated(lane: Lane, work: Path) -> list[ElementTree.Element]:
    """The main build's stories go first, and show which need ThreadSanitizer."""
    (work / "threads").mkdir()
    traces: dict[str, Path] = {}
    stories, rest = [], []
    for test in lane.tests:
        if story := test.story_of(MAIN_BUILD):
            traces[story] = trace = work / "threads" / str(len(traces))
            trace.touch()
            stories.append(replace(test, command=[*WATCH_THREADS, str(trace), *test.command]))
        else:
            rest.append(test)
    results = run(replace(lane, name="stories", tests=stories), work)
    alone = {story for story, trace in traces.items() if "CLONE_THREAD" not in trace.read_text()}
    print(f"{len(alone)} of {len(traces)} stories start no thread.")
    rest = [test for test in rest if test.story_of(THREAD_BUILD) not in alone]
    return results + run(replace(lane, tests=rest), work)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--builds", nargs="+", required=True, type=lambda at: Path(at).resolve())
    parser.add_argument(
        "--work", required=True, type=lambda at: Path(at).resolve(), help="a folder to make"
    )
    # It should save several minutes, but leaves no slack: cases failed when the host withheld two
    # fifths of the processor time. Use it on cores that are the machine's own. See journal/ci.md.
    parser.add_argument("--dense", action="store_true", help="run the lanes side by side")
    args, choice = parser.parse_known_args()
    args.work.mkdir(parents=True)
    record = durations.read()
    with ThreadPoolExecutor() as pool:
        listed = pool.map(lambda build: list_tests(build, choice, record), args.builds)
        tests = [replace(test, dense=args.dense) for each in listed for test in each]

    cases, others, simulated = (
        Lane(name, [test for test in tests if test.lane == name])
        for name in ("cases", "real-time", "simulated")
    )
    side_by_side = share_out(cases, others, simulated, sorted(os.sched_getaffinity(0)), args.dense)
    for lane in cases, others:
        expected = lane.core_seconds / lane.width
        print(f"{lane.name}: {len(lane.tests)} tests, planned for {expected:.0f} s", flush=True)
    with ThreadPoolExecutor(3 if side_by_side else 1) as pool:
        running = [pool.submit(run, lane, args.work) for lane in (cases, others)]
        running.append(pool.submit(run_simulated, simulated, args.work))
        results = [result for each in running for result in each.result()]

    measured = durations.read(args.work / "timings.txt")
    for test in simulated.tests:  # The rest of its time was spent waiting for a core.
        if test.name in measured:
            used = measured[test.name].processor_seconds
            measured[test.name] = Duration(used, used)
    durations.write(measured, args.work / "durations.txt")
    for build in args.builds:
        own = [measured[t.name] for t in tests if t.build == build and t.name in measured]
        seconds, used = (sum(column) for column in zip(*own, (0.0, 0.0)))
        print(f"TIME: the tests of {build.name} took {seconds:.0f} s in all, {used:.0f} on a core")
    return 0 if sum_up(results, all_privileges=True) else 1


if __name__ == "__main__":
    sys.exit(main())
