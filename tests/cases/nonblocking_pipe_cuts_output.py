#!/usr/bin/python3
"""Output to a named descriptor must be whole, also if the caller's pipe does not block.

With --control the pipe blocks.
"""
import os
import subprocess
import time

from kit.harness import BIN, CONTROL, verdict

ours, theirs = os.pipe()
os.set_blocking(theirs, CONTROL)
plan = subprocess.Popen(
    [BIN / "tessera-plan", "topology", "--write", "/proc/self/fd/1"], stdout=theirs
)
os.close(theirs)
size = 0
while data := os.read(ours, 1 << 16):
    size += len(data)
    time.sleep(0.005)
verdict(plan.wait() == 0, f"exit {plan.returncode} after {size} bytes")
