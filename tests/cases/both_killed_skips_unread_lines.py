#!/usr/bin/python3
"""If `follow --ordered` and its reader are both killed, the same command goes on with no line lost.

The reader has taken ten blocks, and the rest are in the pipe or its buffer. --term: the client is
stopped in good order, and the reader just after it. --file: the lines go to a file, which keeps
them, so a kill repeats one at most. --control: all is read before that stop, and nothing repeated.
"""
# Variant: --term
# Variant: --file
import json
import signal
import sys

from kit import chain
from kit.bridges import save
from kit.followers import spans
from kit.harness import CONTROL, ROSTER, events, run, start, until, verdict
from kit.neighbours import relays
from kit.ordered import STATE, ordered

FILE, GENTLE = "--file" in sys.argv, "--term" in sys.argv or CONTROL
relays()
blocks = chain.empty_chain(60)
assert save(blocks[:-1]).returncode == 0
if FILE:
    flags = "--roster", ROSTER, "--state", STATE, "--ordered", "--from", 1
    first = start("first", "tessera-client", "follow", *flags)
else:
    first = ordered("--from", 1, reads=False).process
assert until(lambda: run("tessera-client", "status", "--state", STATE).returncode == 0, 15)
if FILE:
    assert until(lambda: len(events("first", "connect")) == 59, 10)
    taken = events("first", "connect")
else:
    lines = (line for line in map(json.loads, first.stdout) if line["event"] == "connect")
    taken = [next(lines) for _ in range(59 if CONTROL else 10)]
first.send_signal(signal.SIGTERM if GENTLE else signal.SIGKILL)
if CONTROL:
    first.stdout.read()
first.wait()

second = ordered("--from", 1)
assert save(blocks[-1:]).returncode == 0
assert until(lambda: blocks[-1].hash in [line["hash"] for line in second.of("connect")], 15)
again = [line for line in second.of("connect") if line["seq"] <= taken[-1]["seq"]]
got = {line["hash"] for line in taken + second.of("connect")}
missing = [block.height for block in blocks if block.hash not in got]
verdict(
    not missing
    and all(line in taken for line in again)
    and len(again) <= (0 if CONTROL else 1 if FILE else len(taken)),
    f"never connected: {spans(missing)}; {len(again)} lines were repeated",
)
