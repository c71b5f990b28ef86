#!/usr/bin/python3
"""After a notice, `getwork` waits for the node to have that block, as `getblocktemplate` does. The
same call with a solution does not wait.
"""
from kit.bridges import call, save
from kit.chain import empty_chain
from kit.harness import GENESIS, bridge, until, verdict
from kit.pools import MiningNode, after, subscribe


class Node(MiningNode):
    def answer(self, method, params):
        return (self.chain[-1], None) if method == "getwork" else super().answer(method, params)


def on_notice(topic, _):
    if topic == "hashblock" and not tips:
        solved_on = call(8404, "getwork", "00")
        after(0.3, node.may_validate.set)
        tips.extend([solved_on, call(8404, "getwork")])


node, [block], tips = Node(9000), empty_chain(1), []
bridge(*node.flags, "--zmq", 8405)
assert call(8404, "getbestblockhash") == GENESIS
subscribe(8405, on_notice)
node.may_validate.clear()
assert save([block]).returncode == 0 and until(lambda: tips, 15)
verdict(tips == [GENESIS, block.hash], f"the node had these tips at the two calls: {tips}")
