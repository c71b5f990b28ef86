#!/usr/bin/python3
"""C4, neighbour-9: a client with a chain has each new block in 5 s, also while it fetches what it
missed.

Cut-off clients are away for 14 blocks of 1.5 MB (7 minutes of the chain) and start again with
their

--state. A block comes a second later. --control: they have missed nothing. CLIENTS, MBIT,
MISSED.
"""
import os
import subprocess
import sys
import time

from kit import chain
from kit.harness import CONTROL, DIR, init, ready, relay, state, until, verdict
from kit.meters import Follower, like_tessera, submit_all
from kit.neighbours import RELAYS, cut, padded, stop
from kit.wire import follow

sys.path.insert(0, "tests/cases")


CLIENTS, MBIT, MISSED = (
    int(os.environ.get(*each)) for each in [("CLIENTS", 4), ("MBIT", 50), ("MISSED", 14)]
)
init()
like_tessera()
relay(0)
relay(1)
assert ready()
made = [chain.GENESIS]


def mine(count):
    for _ in range(count):
        made.append(padded(made[-1], 1_490_000))
    submit_all(made[-count:], "--relays-only")


def clients():
    return [
        Follower(
            "--bind",
            f"127.2.{i}.1",
            "--neighbour",
            "127.0.1.1:8405",
            "--state",
            DIR / f"s{i}",
            "--block-events",
            stderr=subprocess.DEVNULL,
        )
        for i in range(CLIENTS)
    ]


mine(1)
follow("server", "--bind", "127.0.1.1", "--serve", "127.0.1.1:8405", "--serve-mbit", MBIT)
assert until(lambda: state("server") == "fresh", 8)
for i in range(CLIENTS):
    cut(f"127.2.{i}.1", RELAYS)
running = clients()
assert until(lambda: all(c.states and c.states[-1][1] == "fresh" for c in running), 15)
for each in running:
    stop(each.process)
if not CONTROL:
    mine(MISSED)
time.sleep(3)
running = clients()
first = [round(c.wait(made[-1], c.began, 30), 1) for c in running]
time.sleep(1)
mine(1)
given = time.monotonic()
took = [round(c.wait(made[-1], given, 30), 1) for c in running]
old = [sum(given < at < c.seen.get(made[-1].hash, 1e99) for at in c.seen.values()) for c in running]
verdict(
    max(took + first) < 5,
    (
        f"seconds from the start to the tip: {first}; for the new block at each client: {took};"
        f" older blocks that came meanwhile: {old}"
    ),
)
