#!/usr/bin/python3
"""A server fetches any block that a neighbour asks for, while the relays have it.

The relays hold all 21,000 blocks. A bridge with no UDP has a node at height 100, which is over a
week of blocks behind, and must be given the next ones. With --control the node is at height 1,000.
With --knows-headers the bridge has read the old headers from the relays before it lost them.
"""
# Variant: --knows-headers
import socket
import sys
import time

from kit.bridges import save, start_bridge
from kit.followers import padded_chain
from kit.harness import CONTROL, until, verdict
from kit.neighbours import RELAYS, cut, relays
from kit.peer_node import PeerNode
from kit.tcp import PORT, volunteer

BRIDGE, SERVER, HAD = "127.0.2.1", "127.0.4.1", 1000 if CONTROL else 100

relays()
best = padded_chain(21_000, 10)
assert save(best).returncode == 0
time.sleep(3)
start_bridge("--bind", BRIDGE, "--relays-only", "--neighbour", f"tcp://{SERVER}:{PORT}")
if "--knows-headers" in sys.argv:
    first = PeerNode()
    for block in best[:HAD]:
        first.take(block.raw)
    first.connect()
    assert until(lambda: len(first.bodies) > HAD, 60)
    first.links[0].shutdown(socket.SHUT_RDWR)
cut(BRIDGE, RELAYS)
volunteer("server", SERVER)
node = PeerNode()
for block in best[:HAD]:
    node.take(block.raw)
node.connect()
good = until(lambda: len(node.bodies) >= HAD + 100, 60)
verdict(good, f"a node at height {HAD} was given {len(node.bodies) - HAD} blocks")
