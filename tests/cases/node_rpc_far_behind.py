#!/usr/bin/python3
"""With --node-rpc alone, a node must get every block that it has missed, however many.

It is down for 75 blocks of 1 MB, which is more than the bridge keeps for it. With --old it has
missed 300 small ones before the bridge starts. With --terse it answers only submitblock.
With --control it misses 20 blocks.
"""
# Variant: --old
# Variant: --terse
import sys

from kit.bridges import save, start_bridge, tail
from kit.chain import GENESIS, run_of
from kit.harness import CONTROL, init, output, ready, relay, until, verdict
from kit.mock_node import MockNode
from kit.stores import padded

OLD = "--old" in sys.argv


class Node(MockNode):
    def answer(self, method, params):
        return super().answer(
            "" if "--terse" in sys.argv and method != "submitblock" else method, params
        )


init()
relay(0)
relay(1)
assert ready()
node = Node(None)
node.down = True
length = 20 if CONTROL else 300 if OLD else 75
chain = run_of(length, GENESIS, lambda parent: padded(parent, 1000 if OLD else 990_000))
if not OLD:
    start_bridge("--node-rpc", node.url)
assert save(chain).returncode == 0
if OLD:
    start_bridge("--node-rpc", node.url)
assert until(lambda: f"tip {chain[-1].hash}" in output("bridge"), 30)
node.down = False
good = until(lambda: node.chain[-1] == chain[-1].hash, 40)
verdict(good, f"the node has {len(node.chain) - 1} of {length} blocks; {tail('bridge', 1)}")
