#!/usr/bin/python3
"""One lying relay of three must not keep a block from a client that reaches both honest relays
directly.

Relay 2 announces the true tip 50 times a second, each time with other false digests. The honest
relays are 60 ms from the client. With --control it announces as often, with the true digests.
"""
import time

from kit.false_digests import start_beside_two_honest_relays
from kit.harness import events, state, until, verdict
from kit.meters import submit_all
from kit.neighbours import padded, tip_of
from kit.wire import follow, forward, relay_address, roster_with

old = start_beside_two_honest_relays()
for i in range(2):
    forward(("127.0.0.9", 1000 + i), relay_address(i), 0.03)
follow(
    "client",
    "--bind",
    "127.0.2.1",
    "--relays-only",
    roster=roster_with("far.toml", {i: ("127.0.0.9", 1000 + i) for i in range(2)}),
)
until(lambda: tip_of("client") == old[-1].hash, 10)
time.sleep(3)
tip, took = old[-1], []
for _ in range(4):
    submit_all([tip := padded(tip, 900_000)], "--relay", 0)
    began = time.monotonic()
    until(lambda: tip_of("client") == tip.hash, 12)
    took.append(round(time.monotonic() - began, 1))
verdict(
    max(took) < 5,
    (
        f"seconds from saved to the client, 12 at most: {took}; it is {state('client')}, and its"
        f" tips were {[e['height'] for e in events('client', 'tip')]} of {tip.height}"
    ),
)
