#!/usr/bin/python3
"""A client with a chain has each new block in 5 s (C4), also while it fetches its history
(client-5).

A cut-off client starts with 150 blocks of history, of 1 MB each, behind one server of 20 Mbit/s. A
block comes every 8 s.

--control: no history. CLIENTS, MBIT: other numbers.
"""
import os
import subprocess
import time

from kit import chain
from kit.harness import CONTROL, state, until, verdict
from kit.meters import Follower, submit_all
from kit.neighbours import RELAYS, cut, padded, relays
from kit.wire import follow

relays()
made = [chain.GENESIS]


def mine(count):
    for _ in range(count):
        made.append(padded(made[-1], 990_000))
    submit_all(made[-count:])


mine(150)
follow(
    "server",
    "--bind",
    "127.0.1.1",
    "--serve",
    "127.0.1.1:8405",
    "--serve-mbit",
    os.environ.get("MBIT", 20),
)
assert until(lambda: state("server") == "fresh", 8)
clients, given = [], []
for i in range(int(os.environ.get("CLIENTS", 1))):
    cut(f"127.2.{i}.1", RELAYS)
    clients.append(
        Follower(
            "--bind",
            f"127.2.{i}.1",
            "--neighbour",
            "127.0.1.1:8405",
            "--history",
            0 if CONTROL else 150 - i % 4 * 15,
            "--block-events",
            stderr=subprocess.DEVNULL,
        )
    )
for _ in range(4):
    time.sleep(8)
    mine(1)
    given.append((made[-1], time.monotonic()))
until(lambda: all(b.hash in c.seen for b, _ in given for c in clients), 15)
took = [[round(c.wait(b, at, 0), 1) for c in clients] for b, at in given]
verdict(
    max(map(max, took)) < 5,
    (
        f"seconds for each block at each client (inf: over 15): {took}; states"
        f" {[[s for _, s in c.states] for c in clients]}"
    ),
)
