#!/usr/bin/python3
"""With --node-rpc alone, a node must get the blocks that it lacks, though no new block comes.

It takes all, and then loses the last 20, as in a crash. With --hole it is like a Bitcoin Core that
has every block but one, of which it has the header. With --error it fails once to store the tip.
"""
# Variant: --hole
# Variant: --error
import sys

from kit.bridges import save, start_bridge, tail
from kit.chain import empty_chain
from kit.harness import init, ready, relay, until, verdict
from kit.mock_node import MockNode


class HasHole(MockNode):
    def answer(self, method, params):
        if method == "submitblock" and params[0] == blocks[10].raw.hex():
            self.chain[1:] = hashes
            return None, None
        if method == "submitblock":
            return "duplicate", None
        if method == "getblockheader" and params[0] not in self.chain:
            height = hashes.index(params[0]) + 1
            return {"height": height, "confirmations": -1, "nTx": int(height != 11)}, None
        return super().answer(method, params)


class FailsOnce(MockNode):
    errors = [{"code": -1, "message": "No space left on device"}]

    def answer(self, method, params):
        if self.errors and params == [blocks[-1].raw.hex()]:
            return None, self.errors.pop()
        return super().answer(method, params)


init()
relay(0)
relay(1)
assert ready()
blocks = empty_chain(30)
hashes = [block.hash for block in blocks]
assert save(blocks).returncode == 0
node = {"--hole": HasHole, "--error": FailsOnce}.get(sys.argv[-1], MockNode)(None)
node.chain += hashes[:10]
start_bridge("--node-rpc", node.url)
if type(node) is MockNode:
    assert until(lambda: node.chain[1:] == hashes, 20)
    del node.chain[11:]
good = until(lambda: node.chain[1:] == hashes, 20)
verdict(good, f"the node is at height {len(node.chain) - 1}; {tail('bridge', 1)}")
