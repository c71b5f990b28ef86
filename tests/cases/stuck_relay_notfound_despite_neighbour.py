#!/usr/bin/python3
"""The bridge may answer `notfound` only for a block that is not to be had (K18).

Relay 2's disk is full. A new bridge reaches only relay 2 and a serving neighbour, and its node asks
for the whole chain. --prunes: relay 2 is sound, and keeps 100 blocks. --control cuts the bridge off
from relay 2 too.
"""
# Variant: --prunes
import sys

from kit import stuck
from kit.bridges import start_bridge
from kit.harness import CONTROL, output, until, verdict
from kit.peer_node import PeerNode

old = stuck.begin("--prunes" in sys.argv)
owed = stuck.grow_and_hijack(old[-1], not CONTROL)
start_bridge(*stuck.FLAGS, fresh=False)
assert until(lambda: f"tip {owed[-1].hash}" in output("bridge"), 20)
node = PeerNode(follows=False)
link = node.connect()
assert until(lambda: node.links, 10)
node.ask(link, [bytes.fromhex(block.hash)[::-1] for block in owed])


def told(command):
    return sum(each == command for each, _ in list(node.heard))


until(lambda: told("block") == len(owed) or told("notfound"), 120)
verdict(
    told("block") == len(owed) and not told("notfound"),
    f"the node got {told('block')} of {len(owed)} blocks, and {told('notfound')} `notfound`",
)
