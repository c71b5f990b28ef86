#!/usr/bin/python3
"""A relay whose clock is a minute slow is live (Terms: "less than two hours slow"), so it must hold
every saved block in 2 s (B1, C1).

Relay 2 of three runs under `faketime -60s`. A block stamped 1 h 59 min 50 s ahead is saved on
the others, and then a child with an ordinary time. --control stamps the first 1 h 58 min ahead.
"""
import os
import time

from kit import chain
from kit.harness import CONTROL, init, ready, relay, until, verdict
from kit.meters import submit_all
from kit.stores import height, status

init(3)
relay(0)
relay(1)
relay(2, before=["faketime", "-f", "-60s"], env={**os.environ, "FAKETIME_DONT_FAKE_MONOTONIC": "1"})
assert ready(relays=3)
main = chain.empty_chain(20)
submit_all(main)
assert until(lambda: height(2) == 20, 5)
usual, chain.START = chain.START, int(time.time()) + (7080 if CONTROL else 7190) - 21
early = chain.mine(main[-1])
chain.START = usual
submit_all([early, chain.mine(early)])
began = time.monotonic()
until(lambda: height(2) == 22, 4)
why = status(2).get("behind_because")
until(lambda: height(2) == 22, 70)
took = time.monotonic() - began
verdict(took < 2, f"relay 2 had the two saved blocks after {took:.1f} s. {why or ''}")
