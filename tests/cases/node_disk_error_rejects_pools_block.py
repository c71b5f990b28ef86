#!/usr/bin/python3
"""`submitblock` gives a reason only for a block that was rejected. Bitcoin Core's error -25 means
that the node itself has failed, as on a full disk. The relays are out of reach meanwhile, so only
the bridge can give the node the block again.

With --orphan the node fails only over the first block, and says that the second lacks its parent.
"""
# Variant: --orphan
import sys

from kit.bridges import call, cut, ports
from kit.chain import empty_chain
from kit.harness import bridge, until, verdict
from kit.pools import MiningNode


class Node(MiningNode):
    is_full = True

    def answer(self, method, params):
        if method == "submitblock" and self.is_full and params[0] in FAILING:
            return None, {"code": -25, "message": "no room to write the block"}
        return super().answer(method, params)


node, blocks = Node(9000), empty_chain(2)
FAILING = [block.raw[:80].hex() for block in blocks[: 1 if "--orphan" in sys.argv else 2]]
bridge(*node.flags)
cut(*ports("addresses"))
answers = [call(8404, "submitblock", block.raw.hex()) for block in blocks]
node.is_full = False
verdict(
    until(lambda: node.chain[-1] == blocks[-1].hash, 10) and answers == ["inconclusive"] * 2,
    f"valid blocks got {answers}, and the node has {len(node.chain) - 1} of them now",
)
