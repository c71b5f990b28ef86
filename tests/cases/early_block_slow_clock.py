#!/usr/bin/python3
"""A client whose clock is under two hours slow must have every valid block in 5 s (P2).

A `follow` runs with a clock that is one minute slow. A miner stamps a block 1 h 59 min 50 s
ahead, which is valid, and the next block has an ordinary time. With `--control` the first is
stamped 1 h 58 min ahead. Needs faketime.
"""
import os
import time

from kit import chain
from kit.harness import CONTROL, ROSTER, events, output, start, state, until, verdict
from kit.meters import submit_all
from kit.sessions import start_network

start_network()
made = chain.empty_chain(12)
submit_all(made)
start(
    "client",
    "tessera-client",
    "follow",
    "--roster",
    ROSTER,
    before=["faketime", "-f", "-60s"],
    env={**os.environ, "FAKETIME_DONT_FAKE_MONOTONIC": "1"},
)
assert until(lambda: state("client") == "fresh", 10)
usual, chain.START = chain.START, int(time.time()) + (7080 if CONTROL else 7190) - 13
early = chain.mine(made[-1])
chain.START = usual
after = chain.mine(early)
submit_all([early, after])
since = time.monotonic()
came = until(lambda: after.hash in output("client"), 70)
took = time.monotonic() - since
verdict(
    took < 5,
    (
        f"both blocks were saved at once; the client had the tip after {took:.1f} s."
        f" {[e for e in events('client', 'status') if e['state'] == 'stale'][-1:]}"
    ),
)
