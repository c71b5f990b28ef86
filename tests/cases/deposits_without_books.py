#!/usr/bin/python3
"""examples/deposits.py must not take up a stream in the middle when its books are gone, since the
deposits that waited in them would never be credited. With --control the stream is new too.
"""
import json
import subprocess
import sys

from kit import chain
from kit.followers import Run
from kit.harness import CONTROL, DIR, known_bug, until, verdict
from kit.meters import submit_all
from kit.neighbours import relays

relays()
for block in chain.empty_chain(1 if CONTROL else 2):
    submit_all([block])
    run = Run("--state", DIR / "state", "--blocks", DIR / "blocks", "--ordered", "--from", 1)
    assert until(lambda: run.at(block), 15)
    lines = "".join(json.dumps(line) + "\n" for line in run.end().lines)
reader = sys.executable, "examples/deposits.py", DIR / "blocks", "51"
done = subprocess.run(reader, input=lines, text=True, capture_output=True)
known_bug("client-223")
verdict(("no books" in done.stderr) != CONTROL, f"exit {done.returncode}: {done.stderr}")
