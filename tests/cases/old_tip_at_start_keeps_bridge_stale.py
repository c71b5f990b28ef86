#!/usr/bin/python3
"""A bridge that restarts in a hijack, lacks nothing and has a chain must be `fresh` again in 6 s.
All parties are honest.

It has two neighbours. One has a relay. The other was cut off from everything 150 blocks ago, and
answers 20 ms sooner. With --control, that one is cut off only just before the restart.
"""
import re
import time

from kit import chain
from kit.harness import CONTROL, DIR, ROSTER, output, start, state, until, verdict
from kit.meters import submit_all
from kit.neighbours import RELAYS, cut, relays, stop, tip_of
from kit.peer_node import PeerNode
from kit.wire import follow, forward

relays()
old = chain.empty_chain(155)
submit_all(old[:5])
for name, host in ("stuck", "127.0.1.1"), ("good", "127.0.5.1"):
    follow(name, "--bind", host, "--serve", f"{host}:8405", "--neighbour", "127.99.0.1:1")
    assert until(lambda: state(name) == "fresh", 8)
forward(("127.0.6.1", 8405), ("127.0.5.1", 8405), 0.01)


def strand():
    cut("127.0.1.1", RELAYS)
    cut("127.0.1.1", "127.0.5.1")


def bridge_at(label):
    return start(
        label,
        "tessera-client",
        "bridge",
        "--roster",
        ROSTER,
        "--state",
        DIR / "state",
        "--bind",
        "127.0.2.1",
        "--neighbour",
        "127.0.1.1:8405",
        "--neighbour",
        "127.0.6.1:8405",
    )


if not CONTROL:
    strand()
submit_all(old[5:])
assert until(lambda: tip_of("good") == old[-1].hash, 10)
first = bridge_at("first")
assert until(lambda: "fresh" in output("first") and f"tip {old[-1].hash}" in output("first"), 10)
time.sleep(2)
strand()
cut("127.0.2.1", RELAYS)
time.sleep(8)
stop(first)
assert re.findall("status: (.*)", output("first"))[-1] == "fresh"
bridge_at("second")
time.sleep(6)
states = [re.findall("status: (.*)", output("second"))[-1:]]
node, mined = PeerNode(), chain.mine(old[-1])
for block in old + [mined]:
    node.take(block.raw)
node.connect()
out = until(lambda: tip_of("good") == mined.hash, 30)
states.append(re.findall("status: (.*)", output("second"))[-1:])
verdict(
    states[0] == ["fresh"] and out,
    (
        f"6 s after the restart, and at the end: {states}; the block that its node brought is at"
        f" the relays: {out}"
    ),
)
