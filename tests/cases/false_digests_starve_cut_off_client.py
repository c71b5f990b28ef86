#!/usr/bin/python3
"""One lying relay of three must not keep a block from a client behind an honest server that holds
it.

Relay 2 announces the true tip 50 times a second, each time with other false digests. The client
is 60 ms from the server. With --control it announces as often, with the true digests.
"""
import time

from kit.false_digests import start_beside_two_honest_relays
from kit.harness import events, state, until, verdict
from kit.meters import submit_all
from kit.neighbours import RELAYS, cut, padded, tip_of
from kit.wire import follow, forward

old = start_beside_two_honest_relays()
follow("server", "--bind", "127.0.1.1", "--serve", "127.0.1.1:8405")
assert until(lambda: state("server") == "fresh" and tip_of("server") == old[-1].hash, 10)
forward(("127.0.6.1", 8405), ("127.0.1.1", 8405), 0.03)
cut("127.0.2.1", RELAYS)
follow("client", "--bind", "127.0.2.1", "--neighbour", "127.0.6.1:8405")
until(lambda: tip_of("client") == old[-1].hash, 10)
time.sleep(3)
tip, took = old[-1], []
for _ in range(4):
    submit_all([tip := padded(tip, 900_000)], "--relay", 0)
    assert until(lambda: tip_of("server") == tip.hash, 5)
    began = time.monotonic()
    until(lambda: tip_of("client") == tip.hash, 12)
    took.append(round(time.monotonic() - began, 1))
verdict(
    max(took) < 5,
    (
        f"seconds from the server to the client, 12 at most: {took}; it is {state('client')} at"
        f" height {events('client', 'tip')[-1]['height']} of {tip.height}"
    ),
)
