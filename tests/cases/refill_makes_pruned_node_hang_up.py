#!/usr/bin/python3
"""A pruned Bitcoin Core says so in its service bits, and hangs up on a peer that asks for a block
over 290 deep (BIP 159). The bridge must not ask, though one of the two relays in its reach is stuck
300 blocks behind.

With --ahead no relay is stuck, but the node has 300 blocks that they lack.
"""
# Variant: --ahead
import sys

from kit import chain
from kit.bridges import cut, ports, relay_height, save, start_bridge
from kit.core_peer import CorePeer
from kit.harness import init, ready, relay, until, verdict
from kit.mock_node import MockNode

AHEAD = "--ahead" in sys.argv
init(relays=3)
validators = [MockNode(i) for i in range(3)]
for i in range(3):
    relay(i)
assert ready(relays=3)
best = chain.empty_chain(311)
assert save(best[:10]).returncode == 0
assert until(lambda: relay_height(2) == 10, 5)
if not AHEAD:
    validators[2].down = True
    assert save(best[10:310], "--relay", 0, timeout=60).returncode == 0
    cut(ports("addresses")[1])
start_bridge()
node = CorePeer(best[:310], pruned=True)
node.addnode()


def listings():
    """How often the bridge has asked for the node's headers from below the 288 newest."""
    low = {bytes.fromhex(block.hash)[::-1] for block in best[:10]}
    return sum(command == "getheaders" and body[5:37] in low for command, body in node.heard)


assert until(lambda: node.hangups or listings() >= 2, 25)
if not AHEAD:
    save(best[310:], "--relay", 0, timeout=2)
verdict(
    not node.hangups and (AHEAD or until(lambda: node.height() == 311, 10)),
    f"the node is at {node.height()}, and hung up {node.hangups} times",
)
