#!/usr/bin/env python3
"""Runs clang-tidy on every source of a finished build that it has not passed before.

A pass is remembered under a hash of all that decides it: clang-tidy's version, the configuration,
the flags, and the bytes of the source and of every header that the compiler read for it.
"""
import argparse
import functools
import hashlib
import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

TIDY = "clang-tidy-22"
CHECKOUT = Path(__file__).resolve().parent.parent
CHECKED = [CHECKOUT / folder for folder in ("src", "tests", "bench")]


def output_of(*command: str | Path) -> str:
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def files_read(build: Path) -> dict[Path, list[Path]]:
    """For each source, itself and its headers, as the build has recorded them."""
    read: dict[Path, list[Path]] = {}
    for record in output_of("ninja", "-C", build, "-t", "deps").split("\n\n"):
        files = [Path(os.path.normpath(build / line.strip())) for line in record.splitlines()[1:]]
        if files:
            read.setdefault(files[0], []).extend(files)
    return read


@functools.cache
def digest(file: Path) -> str:
    return hashlib.sha256(file.read_bytes()).hexdigest()


def key_of(facts: list[str], files: list[Path]) -> str:
    text = "\n".join(facts + [f"{file} {digest(file)}" for file in files])
    return hashlib.sha256(text.replace(str(CHECKOUT), "").encode()).hexdigest()


def passes(build: Path, source: Path, mark: Path) -> bool:
    ran = subprocess.run([TIDY, "-quiet", "-p", build, source], capture_output=True, text=True)
    if ran.returncode == 0:
        mark.touch()
    else:
        print(f"{ran.stdout}{ran.stderr}FAILED: {source.relative_to(CHECKOUT)}", flush=True)
    return ran.returncode == 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build", type=lambda text: Path(text).resolve())
    parser.add_argument("cache", type=Path)
    parser.add_argument("--jobs", type=int, required=True)
    args = parser.parse_args()
    args.cache.mkdir(parents=True, exist_ok=True)

    commands: dict[Path, list[str]] = {}
    for entry in json.loads((args.build / "compile_commands.json").read_text()):
        source = Path(entry["file"])
        if any(source.is_relative_to(folder) for folder in CHECKED):
            commands.setdefault(source, []).append(entry["command"])

    version, read = output_of(TIDY, "--version"), files_read(args.build)
    due = {}
    for source, flags in commands.items():
        settings = [file for folder in source.parents if (file := folder / ".clang-tidy").exists()]
        mark = args.cache / key_of([version, *flags], settings + read[source])
        if not mark.exists():
            due[source] = mark

    largest_first = sorted(due, key=lambda source: -len(read[source]))
    with ThreadPoolExecutor(args.jobs) as pool:
        verdicts = list(pool.map(lambda file: passes(args.build, file, due[file]), largest_first))
    print(f"Checked {len(due)} of {len(commands)} sources. The others had passed as they are.")
    return 0 if all(verdicts) else 1


if __name__ == "__main__":
    sys.exit(main())
