#!/usr/bin/python3
"""`report` says where the node got each new tip. A node behind --node-rpc has three blocks from
another peer first, and one from the bridge.
"""
from kit.bridges import save
from kit.chain import empty_chain
from kit.harness import DIR, bridge, until, verdict
from kit.pools import MiningNode, report

node, blocks = MiningNode(9000), empty_chain(4)
bridge("--state", DIR / "state", *node.flags)
for block in blocks:
    if block is not blocks[-1]:
        node.extend(block.hash)
    assert save([block]).returncode == 0 and until(lambda: block.hash in node.given, 10)


def counts():
    return [report()[key] for key in ("blocks", "bridge_first", "other_peer_first")]


verdict(until(lambda: counts() == [4, 1, 3], 10), f"all, from the bridge, from others: {counts()}")
