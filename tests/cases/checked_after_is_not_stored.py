#!/usr/bin/python3
"""A restart with --state goes on where it was, also with the same --from (clients.md).

A reader with top block 20 starts a new state with `--after HASH --from 21`, and the client becomes
fresh. It is stopped before the next block. Block 20 then loses a race. The restart must disconnect
it or exit with 2, and not connect a block that is no child of it.
--plain: no race, and a restart with no --from. --control: block 21 comes before the stop.
"""
import sys
import time

from kit import chain
from kit.bridges import save
from kit.harness import CONTROL, DIR, events, state, until, verdict
from kit.neighbours import relays, stop
from kit.wire import follow

PLAIN = "--plain" in sys.argv


def connected():
    return [line["hash"] for line in events("client", "connect")]


relays()
old = chain.empty_chain(21)
assert save(old[:20]).returncode == 0
flags = "--state", DIR / "state", "--ordered"
first = follow("client", *flags, "--after", old[19].hash, "--from", 21)
assert until(lambda: state("client") == "fresh", 10)
if CONTROL:
    assert save(old[20:]).returncode == 0
time.sleep(2)
stop(first)
best = chain.empty_chain(4, old[19 if PLAIN else 18], tag=1)
assert save(best).returncode == 0
second = follow("client", *flags, *([] if PLAIN else ["--from", 21]))
until(lambda: second.poll() is not None or best[-1].hash in connected(), 20)
lines = {e["seq"]: e for kind in ("connect", "disconnect") for e in events("client", kind)}
top, good = old[19].hash, True
for _, line in sorted(lines.items()):
    below, above = ("parent", "hash") if line["event"] == "connect" else ("hash", "parent")
    good &= line[below] == top
    top = line[above]
verdict(
    good and (top == best[-1].hash or second.poll() == 2),
    f"exit {second.poll()}, {state('client')}; each line fits the reader's top: {good};"
    f" {[(e['event'], e['height']) for _, e in sorted(lines.items())]}",
)
