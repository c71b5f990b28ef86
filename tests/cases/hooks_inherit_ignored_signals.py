#!/usr/bin/python3
"""A bridge and its hooks must work however it was started.

It starts with every signal ignored and blocked; systemd ignores SIGPIPE. --on-tip has a pipeline
whose reader ends first, leaves a child behind, and fails. It must run for each of three tips, each
failure must be told, no zombie may stay, and SIGTERM must stop the bridge.
With --first it is a container's first process. --control starts it as a shell does.
"""
# Variant: --first
import os
import signal
import sys
from pathlib import Path

from kit.harness import (
    CONTROL,
    DIR,
    ROSTER,
    blocks,
    init,
    output,
    ready,
    relay,
    start,
    submit,
    until,
    verdict,
)

FIRST = "--first" in sys.argv


def children(pid):
    return [
        int(each)
        for file in Path(f"/proc/{pid}/task").glob("*/children")
        for each in file.read_text().split()
    ]


init()
relay(0)
relay(1)
assert ready()
(heights := DIR / "heights").touch()
pipeline = "while :; do echo $TESSERA_HEIGHT; sleep 0.1; done | head -n 1"
hook = f"{pipeline} >> {heights}; sleep 0.1 & exit 3"
before = ["unshare", "--pid", "--fork"] if FIRST else ["env", "--ignore-signal", "--block-signal"]
flags = "--roster", ROSTER, "--on-tip", hook
process = start("bridge", "tessera-client", "bridge", *flags, before=[] if CONTROL else before)
assert until(lambda: "fresh" in output("bridge"), 10)
pid = children(process.pid)[0] if FIRST and not CONTROL else process.pid
for _, raw in blocks(100, 3):
    assert submit(raw).returncode == 0
held = {
    "runs": until(lambda: "3" in heights.read_text(), 5),
    "tells": until(lambda: output("bridge").count("exited with 3") >= 3, 5),
    "reaps": until(lambda: not children(pid), 5),
}
os.kill(pid, signal.SIGTERM)
held["stops"] = until(lambda: process.poll() == 0, 5)
verdict(all(held.values()), held)
