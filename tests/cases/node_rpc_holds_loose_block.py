#!/usr/bin/python3
"""With --node-rpc alone, a node must get the blocks that it lacks, though it calls the tip known.

bcoin holds the tip as an orphan, as after a bridge that stopped while the node was catching up.
With --headers the node is like Bitcoin Core, and has the headers from a peer that sent no blocks.
With --control it has neither.
"""
# Variant: --headers
import sys

from kit.bridges import call, give, node, node_rpc, save, start_bridge, tail
from kit.chain import empty_chain
from kit.harness import CONTROL, init, ready, relay, sha2, until, verdict
from kit.mock_node import MockNode


class HeadersFirst(MockNode):
    def __init__(self, blocks):
        super().__init__(None)
        self.headers, self.bodies = [*self.chain, *(block.hash for block in blocks)], set()

    def answer(self, method, params):
        if method == "submitblock":
            self.bodies.add(block := sha2(bytes.fromhex(params[0][:160]))[::-1].hex())
            while self.bodies.intersection(self.headers[len(self.chain) :][:1]):
                self.chain.append(self.headers[len(self.chain)])
            return None if block in self.chain else "inconclusive", None
        if method == "getblockheader" and params[0] not in self.chain:
            height, count = self.headers.index(params[0]), int(params[0] in self.bodies)
            return {"height": height, "confirmations": -1, "nTx": count}, None
        return super().answer(method, params)


init()
relay(0)
relay(1)
assert ready()
chain, port = empty_chain(30), 8999
assert save(chain).returncode == 0
if "--headers" in sys.argv:
    HeadersFirst(chain)
else:
    node(port)
    give(port, [] if CONTROL else chain[-1:])
start_bridge(*node_rpc(port))
good = until(lambda: call(port, "getblockcount") == len(chain), 30)
verdict(good, f"the node has {call(port, 'getblockcount')} blocks; {tail('bridge', 1)}")
