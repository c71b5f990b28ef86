#!/usr/bin/python3
"""One lying relay of three must not keep a bridge behind a neighbour from giving the relays the
blocks of its node that they lack.

Relay 2 signs the true tip with a far too great work, and an honest server passes that on. The
bridge starts with no relay in reach, and its node has a block that was mined meanwhile. With
--control, relay 2 tells the true work.
"""
import re
import time

from kit import chain
from kit.harness import CONTROL, ROSTER, output, start, state, until, verdict
from kit.meters import submit_all
from kit.neighbours import RELAYS, cut, tip_of
from kit.peer_node import PeerNode
from kit.wire import GENESIS_HEADER, StandInRelay, follow, two_of_three

two_of_three()
old = chain.empty_chain(4)
submit_all(old[:3])
StandInRelay(2, [GENESIS_HEADER] + [b.raw for b in old[:3]], 3, 8 if CONTROL else 10**30)
follow("server", "--bind", "127.0.1.1", "--serve", "127.0.1.1:8405")
assert until(lambda: state("server") == "fresh", 8)
time.sleep(2)
submit_all(old[3:], "--relay", 0)
assert until(lambda: tip_of("server") == old[-1].hash, 5)
time.sleep(8)
node, mined = PeerNode(), chain.mine(old[-1])
for block in old + [mined]:
    node.take(block.raw)
cut("127.0.2.1", RELAYS)
start(
    "bridge",
    "tessera-client",
    "bridge",
    "--roster",
    ROSTER,
    "--bind",
    "127.0.2.1",
    "--neighbour",
    "127.0.1.1:8405",
)
assert until(lambda: "fresh" in output("bridge"), 10), output("bridge")
node.connect()
began = time.monotonic()
out = until(lambda: tip_of("server") == mined.hash, 40)
verdict(
    out,
    (
        f"the node's block is at the relays after {time.monotonic() - began:.1f} s: {out};"
        " the bridge's"
        f" last status: {re.findall('status: (.*)', output('bridge'))[-1]}"
    ),
)
