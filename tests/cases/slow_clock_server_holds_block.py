#!/usr/bin/python3
"""A submitter gets its block to a relay in 5 s through neighbours (C2), and a clock up to two hours
slow delays no block (client-11).

A volunteer's clock is a minute slow. A cut-off submitter's valid block is stamped 1 h 59 min 50
s ahead. --control: 1 h 58 min. Needs faketime.
"""
import os
import time

from kit import chain
from kit.harness import CONTROL, DIR, ROSTER, run, start, state, until, verdict
from kit.meters import submit_all
from kit.neighbours import RELAYS, cut, relays

relays()
made = chain.empty_chain(12)
submit_all(made)
start(
    "server",
    "tessera-client",
    "follow",
    "--roster",
    ROSTER,
    "--bind",
    "127.0.1.1",
    "--serve",
    "127.0.1.1:8405",
    before=["faketime", "-f", "-60s"],
    env={**os.environ, "FAKETIME_DONT_FAKE_MONOTONIC": "1"},
)
assert until(lambda: state("server") == "fresh", 10)
cut("127.0.2.1", RELAYS)
chain.START = int(time.time()) + (7080 if CONTROL else 7190) - 13
(DIR / "early").write_bytes(chain.mine(made[-1]).raw)
began = time.monotonic()
done = run(
    "tessera-client",
    "submit",
    "--roster",
    ROSTER,
    "--bind",
    "127.0.2.1",
    "--neighbour",
    "127.0.1.1:8405",
    DIR / "early",
)
took = time.monotonic() - began
verdict(
    done.returncode == 0 and took < 5,
    f"submit exits {done.returncode} after {took:.1f} s. {done.stderr}",
)
