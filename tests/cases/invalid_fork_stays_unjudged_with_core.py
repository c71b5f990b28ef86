#!/usr/bin/python3
"""A relay rejects a block that its node has marked invalid, and then holds nothing back. Here the
invalid block starts a branch of three that forks two below the tip, and the nodes are stand-ins for
Bitcoin Core, which list only a branch's end.

With --by-peers the relays are given only the first block, and the nodes get the rest elsewhere.
"""
# Variant: --by-peers
import sys

from kit import chain
from kit.core_rpc import CoreRpc
from kit.harness import init, ready, relay, until, verdict
from kit.operators import said, save, send, status

init()
best = chain.empty_chain(5)
bad = chain.mine(best[2], tag=1, extra_reward=1)
branch = [bad, *chain.empty_chain(2, bad, tag=1)]
nodes = [CoreRpc(9000 + i, [bad.hash]).validates_for(i) for i in (0, 1)]
relay(0)
relay(1)
assert ready(20)
save(best)
if "--by-peers" in sys.argv:
    assert send([bad]).returncode == 3
    for node in nodes:
        for block in branch[1:]:
            node.locked("submitblock", [block.raw.hex()])
else:
    assert (sent := send(branch, timeout=15)).returncode == 1, said(sent)
assert all(node.known[bad.hash].failed for node in nodes)


def waiting():
    return [(status(i)["held_back_because"], status(i)["quarantined_blocks"]) for i in (0, 1)]


is_clear = until(lambda: waiting() == [("", 0)] * 2, 15)
again = send([bad])
verdict(is_clear and again.returncode == 1, f"{waiting()}; submitted again: {said(again)}")
