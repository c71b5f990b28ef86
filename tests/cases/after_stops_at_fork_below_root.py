#!/usr/bin/python3
"""With `--ordered --after HASH`, a block that --state knows and that was replaced is first
disconnected. Only a reorganisation of over 4,096 blocks may end the stream. A follower starts on a
chain of 1,000 blocks, and is restarted with --after its tip. A branch that forks 170 below wins.

--control: it forks 110 below.
"""
import time

from kit import chain
from kit.bridges import save
from kit.followers import Run
from kit.harness import CONTROL, DIR, output, until, verdict
from kit.neighbours import relays

DEPTH = 110 if CONTROL else 170


def steps(run):
    return [line["hash"] for line in list(run.lines) if "seq" in line]


def follow():
    return Run("--state", DIR / "state", "--ordered", "--after", old[-1].hash)


def leads_on(run):
    until(lambda: steps(run) == wanted or run.process.poll() is not None, 20)
    return steps(run) == wanted


relays()
old = chain.empty_chain(1000)
assert save(old).returncode == 0
time.sleep(4)  # The client is to start from a checkpoint, which takes the relays a moment.
first = Run("--state", DIR / "state")
assert until(lambda: first.at(old[-1]), 10)
first.end()
run = follow()
assert until(lambda: run.at(old[-1]), 10)
new = chain.empty_chain(DEPTH + 2, old[-1 - DEPTH], tag=1)
wanted = [block.hash for block in [*reversed(old[-DEPTH:]), *new]]
assert save(new).returncode == 0
is_led = leads_on(run)
verdict(
    is_led,
    f"{len(steps(run))} of {len(wanted)} lines; exit code {run.process.poll()}:"
    f" {output('follow')[-170:].strip()!r}; a restart mends it: {is_led or leads_on(follow())}",
)
