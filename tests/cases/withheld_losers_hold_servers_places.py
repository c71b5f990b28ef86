#!/usr/bin/python3
"""C2: a cut-off pool gets its block to a relay in 5 s through a neighbour.

The relays ask validators. The pool has submitted LOSERS (8) rivals of the tip, which are
withheld and offered for a minute. It then finds a new tip every 3.3 s. --control: no losers.
--direct: no cut.
"""
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from kit import chain
from kit.bridges import call, node, start_bridge, validate_by
from kit.harness import CONTROL, DIR, init, ready, relay, state, until, verdict
from kit.meters import Follower, submit_all
from kit.neighbours import RELAYS, cut, padded
from kit.wire import follow

sys.path.insert(0, "tests/cases")


init()
for i in (0, 1):
    node(9100 + i)
    validate_by(i, 9100 + i)
relay(0)
relay(1)
assert ready(20)
made = chain.empty_chain(12)
submit_all(made)
follow("server", "--bind", "127.1.0.1", "--serve", "127.1.0.1:8405")
assert until(lambda: state("server") == "fresh", 10)
if "--direct" not in sys.argv:
    cut("127.2.0.1", RELAYS)
start_bridge(
    "--bind",
    "127.2.0.1",
    "--neighbour",
    "127.1.0.1:8405",
    "--rpc",
    8404,
    "--key",
    DIR / "net/pool.key",
)
watcher, calls = Follower("--relays-only"), ThreadPoolExecutor(40)
for tag in range(0 if CONTROL else int(os.environ.get("LOSERS", 8))):
    calls.submit(call, 8404, "submitblock", padded(made[-2], 300_000, tag + 1).raw.hex())
    time.sleep(0.5)
took = []
while len(took) < 12 and sum(took) < 30:
    time.sleep(3.3)
    made.append(padded(made[-1], 300_000))
    began = time.monotonic()
    calls.submit(call, 8404, "submitblock", made[-1].raw.hex())
    took.append(round(watcher.wait(made[-1], began, 60), 1))
verdict(max(took) < 5, f"seconds until a client had each new tip: {took}")
