#!/usr/bin/python3
"""examples/deposits.py must not take up a stream in the middle when its books are gone, since the
deposits that waited in them would never be credited. With --control the stream is new too,
and with --after it is new and begins after a named block.
"""
# Variant: --control --after
import json
import subprocess
import sys

from kit import chain
from kit.followers import Run
from kit.harness import CONTROL, DIR, GENESIS, until, verdict
from kit.meters import submit_all
from kit.neighbours import relays

flags = "--ordered", "--from", 1, *["--after", GENESIS] * ("--after" in sys.argv)
relays()
for block in chain.empty_chain(1 if CONTROL else 2):
    submit_all([block])
    run = Run("--state", DIR / "state", "--blocks", DIR / "blocks", *flags)
    assert until(lambda: run.at(block), 15)
    lines = "".join(json.dumps(line) + "\n" for line in run.end().lines)
reader = sys.executable, "examples/deposits.py", DIR / "blocks", "51"
done = subprocess.run(reader, input=lines, text=True, capture_output=True)
verdict(("no books" in done.stderr) != CONTROL, f"exit {done.returncode}: {done.stderr}")
