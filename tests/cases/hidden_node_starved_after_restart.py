#!/usr/bin/python3
"""A pool's node must get the relays' blocks while the hidden address has a way, also if it is
behind when the bridge starts.

The node is three blocks behind, the public address is cut off, and the bridge restarts. The node
connects at once. With --control the node connects only when the bridge has told `route: hidden`.
"""
import time

from kit import chain
from kit.harness import CONTROL, DIR, output, run, until, verdict
from kit.hidden import hiding_bridge
from kit.meters import submit_all
from kit.neighbours import RELAYS, cut, relays, stop
from kit.peer_node import PeerNode

relays()
old = chain.empty_chain(10)
submit_all(old)


node = PeerNode()
for block in old[:7]:
    node.take(block.raw)
first = hiding_bridge("first")
assert until(lambda: f"tip {old[-1].hash}" in output("first"), 10)
time.sleep(4)
cut("127.0.2.1", RELAYS)
stop(first)
hiding_bridge("second")
time.sleep(0.5)
if CONTROL:
    assert until(lambda: "route: hidden" in output("second"), 15)
node.connect()
tip = old[-1]
for _ in range(4):
    time.sleep(10)
    submit_all([tip := chain.mine(tip)])
    if ("closed", b"") in node.heard:
        node.heard.clear()
        node.connect()
    if until(lambda: node.tip() == tip.hash, 1):
        break
verdict(
    node.tip() == tip.hash,
    (
        f"the node is at height {len(node.chain) - 1} and the relays at {tip.height}; the bridge"
        f" says {run('tessera-client', 'status', '--state', DIR / 'state').stdout[:60]}"
    ),
)
