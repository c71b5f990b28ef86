#!/usr/bin/python3
"""A node needs another peer only for blocks that the relays have dropped. They retain 100, and a
stand-in for Bitcoin Core whose only peer is the bridge is 20 behind.

--deep: they retain 400, and it is 350 behind. --connect: the bridge connects to the node. --later:
it falls behind while it is connected, as it is busy while 20 blocks come.
"""
# Variant: --deep
# Variant: --connect
# Variant: --later
import socket
import sys

from kit import chain
from kit.bridges import save, start_bridge
from kit.core_peer import CorePeer
from kit.harness import init, output, ready, relay, until, verdict
from kit.operators import add_setting, lowest_block
from kit.pools import thread

RETAINED, BEHIND = (400, 350) if "--deep" in sys.argv else (100, 20)
TIP, LATER = RETAINED + 400, "--later" in sys.argv


class Node(CorePeer):
    is_busy = False

    def fetch(self, link, announced):
        if not self.is_busy:
            super().fetch(link, announced)


init()
for i in (0, 1):
    add_setting(i, f"retain_blocks = {RETAINED}")
    relay(i)
assert ready()
best = chain.empty_chain(TIP)
node, held = Node(best[:-BEHIND]), best[:-BEHIND] if LATER else best
for first in range(0, len(held), 50):
    assert save(held[first : first + 50]).returncode == 0
assert until(lambda: min(map(lowest_block, (0, 1))) > (1 if RETAINED > 288 else TIP - 280), 20)


def accept(listener):
    while True:
        node.greet(listener.accept()[0])


if "--connect" in sys.argv:
    thread(accept, socket.create_server(("127.0.0.1", 9000)))
    start_bridge("--connect", "127.0.0.1:9000")
else:
    start_bridge()
    node.addnode(period=1 if LATER else 60)
if LATER:
    assert until(lambda: node.links, 10)
    node.is_busy = True
    assert save(best[-BEHIND:]).returncode == 0
    assert until(lambda: f"at height {TIP}" in output("bridge"), 10)
    node.is_busy = False
assert max(map(lowest_block, (0, 1))) <= TIP - BEHIND
verdict(
    until(lambda: node.height() == TIP, 25),
    f"the service bits were {node.offered}, and the node is at {node.height()} of {TIP}",
)
