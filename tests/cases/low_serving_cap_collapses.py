#!/usr/bin/python3
"""C4: a client with a chain of 3 Mbit/s has a block of 1.2 MB in 5 s.

One cut-off client behind each of five servers with `--serve-mbit 3`. --control: 3.2. RATES:
others.
"""
import os
import subprocess
import time

from kit import chain
from kit.harness import CONTROL, init, ready, relay, verdict
from kit.meters import Follower, like_tessera, submit_all
from kit.neighbours import RELAYS, cut, padded
from kit.wire import follow


init()
like_tessera()
relay(0)
relay(1)
assert ready()
made = chain.empty_chain(2)
submit_all(made)
rates = os.environ.get("RATES", ("3.2 " if CONTROL else "3 ") * 5).split()
for i, rate in enumerate(rates, 1):
    follow(f"s{i}", "--bind", f"127.{i}.0.1", "--serve", f"127.{i}.0.1:8405", "--serve-mbit", rate)
    cut(f"127.{i}.1.1", RELAYS)
time.sleep(2)
clients = [
    Follower(
        "--bind", f"127.{i}.1.1", "--neighbour", f"127.{i}.0.1:8405", stderr=subprocess.DEVNULL
    )
    for i in range(1, len(rates) + 1)
]
time.sleep(5)
took = []
for _ in range(2):
    made.append(padded(made[-1], 1_200_000))
    submit_all(made[-1:], "--relays-only")
    given = time.monotonic()
    took.append([round(c.wait(made[-1], given, 30), 1) for c in clients])
verdict(max(map(max, took)) < 5, f"seconds for two blocks at caps of {rates}: {took}")
