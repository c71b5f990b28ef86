#!/usr/bin/python3
"""Relays with external validators must take a better branch that does not fit into their memory,
though the node judges none of its blocks before it has been shown them all (P1).

`submit` gives a branch of 240 MB. With --peer it has 120 MB, and relay 1 gets it from relay 0 after
a restart. With --huge it has more than the 256 MiB that a submitter keeps under way. With
--control it has 40 MB.
"""
# Variant: --peer
# Variant: --huge
import sys
import time

from kit.chain import GENESIS, empty_chain, run_of
from kit.harness import CONTROL, init, known_bug, ready, relay, sha2, until, verdict
from kit.mock_node import MockNode
from kit.operators import headline, height, save, send, stop
from kit.stores import padded


class ForkingNode(MockNode):
    def __init__(self, relay):
        super().__init__(relay)
        self.branches = {GENESIS.hash: self.chain}

    def answer(self, method, params):
        if method == "submitblock":
            header = bytes.fromhex(params[0][:160])
            block, below = sha2(header)[::-1].hex(), self.branches.get(header[4:36][::-1].hex())
            if below is None:
                return "prev-blk-not-found", None
            time.sleep(0.06 if len(params[0]) > 1000 and block not in self.branches else 0)
            self.branches[block] = below + [block]
            self.chain = max(self.chain, self.branches[block], key=len)
            return None if block in self.chain else "inconclusive", None
        if method == "getblockheader" and params[0] in self.branches:
            return {"height": len(self.branches[params[0]]) - 1}, None
        return super().answer(method, params)


PEER, HUGE = "--peer" in sys.argv, "--huge" in sys.argv
LENGTH = 40 if CONTROL else 240 if PEER else 285 if HUGE else 240
RELAYS = 3 if PEER else 2
if HUGE:
    known_bug("bridge-23")
init(RELAYS)
nodes = [ForkingNode(i) for i in range(RELAYS)]
running = [relay(i) for i in range(RELAYS)]
assert ready(20, RELAYS)
save(empty_chain(LENGTH - 1), timeout=60)
assert until(lambda: height(1) == LENGTH - 1, 30)
if PEER:
    stop(running[1])
branch = run_of(LENGTH, GENESIS, lambda parent: padded(parent, 990_000))
result = send(branch, timeout=20 if HUGE else 90)
if PEER:
    relay(1)
verdict(
    result.returncode == 0 and until(lambda: height(1) == LENGTH, 60),
    f"submit exits {result.returncode}; relay 1 is at {height(1)} of {LENGTH}, and its node has been"
    f" shown {len(nodes[1].branches) - LENGTH} blocks of the branch. {headline(1)}",
)
