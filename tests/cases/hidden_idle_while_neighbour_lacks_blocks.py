#!/usr/bin/python3
"""A pool's node must get the blocks that it asks for while the hidden address reaches the relays
(K17, K18, K32; hidden-2).

The public address is cut off from the relays, but still has a volunteer neighbour. The node is
200 blocks behind (--few: 10, behind a volunteer that is new). --control has no volunteer, so the
pool is worse connected.
"""
import sys
import threading
import time

from kit import chain
from kit.harness import CONTROL, ROSTER, output, start, until, verdict
from kit.hidden import hiding_bridge
from kit.meters import submit_all
from kit.neighbours import RELAYS, cut, relays
from kit.peer_node import PeerNode

threading.excepthook = lambda _: None
FEW = "--few" in sys.argv
relays()
old = chain.empty_chain(20 if FEW else 210)


def serve():
    if not CONTROL:
        start(
            "server",
            "tessera-client",
            "follow",
            "--roster",
            ROSTER,
            "--bind",
            "127.0.5.1",
            "--serve",
            "127.0.5.1:9100",
        )
        time.sleep(3)


if not FEW:
    serve()
submit_all(old)
if FEW:
    serve()
hiding_bridge("pool")
assert until(lambda: f"tip {old[-1].hash}" in output("pool"), 10)
time.sleep(6)
cut("127.0.2.1", RELAYS)
assert until(
    lambda: ("route: hidden" if CONTROL else "route: neighbour") in output("pool"), 20
), output("pool")
node = PeerNode()
for block in old[:10]:
    node.take(block.raw)
node.connect()
tip = old[-1]
for _ in range(6):
    time.sleep(8)
    submit_all([tip := chain.mine(tip)])
    if ("closed", b"") in node.heard:
        node.heard.clear()
        node.connect()
    for raw in list(node.bodies.values()):
        node.take(raw)
    if until(lambda: node.tip() == tip.hash, 1):
        break
verdict(
    node.tip() == tip.hash,
    (
        f"the node is at height {len(node.chain) - 1} and the relays at {tip.height}; it heard"
        f" {set(c for c, _ in node.heard)}; the bridge says"
        f" {output('pool')[-700:]}"
    ),
)
