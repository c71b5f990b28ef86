#!/usr/bin/python3
"""A bridge whose only way is its hidden address must give the relays every block of its node's best
chain that they lack.

It starts while its public address is cut off. Its node has mined a block meanwhile, and mines
another on that. With --control the public address is cut off only after the start.
"""
import re
import time

from kit import chain
from kit.harness import CONTROL, output, until, verdict
from kit.hidden import hiding_bridge
from kit.meters import submit_all
from kit.neighbours import RELAYS, cut, relays, tip_of
from kit.peer_node import PeerNode
from kit.wire import follow

relays()
old = chain.empty_chain(5)
submit_all(old)
follow("witness", "--bind", "127.0.7.1")
if not CONTROL:
    cut("127.0.2.1", RELAYS)
hiding_bridge("pool")
assert until(lambda: "fresh" in output("pool"), 10)
time.sleep(2)
if CONTROL:
    cut("127.0.2.1", RELAYS)
assert until(lambda: "route: hidden" in output("pool"), 15)
node, mined = PeerNode(), chain.empty_chain(2, old[-1])
for block in old + mined[:1]:
    node.take(block.raw)
node.connect()
first = until(lambda: tip_of("witness") == mined[0].hash, 20)
node.take(mined[1].raw)
second = until(lambda: tip_of("witness") == mined[1].hash, 30)
verdict(
    first and second,
    (
        f"at the relays: the first block in 20 s: {first}; its child in 30 s more: {second}; the"
        f" bridge's last status: {re.findall('status: (.*)', output('pool'))[-1]}"
    ),
)
