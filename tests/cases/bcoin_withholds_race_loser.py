#!/usr/bin/python3
"""Each relay asks a real bcoin, which validates only what becomes its tip. So a race's loser is
neither saved nor rejected. Its submitter must hear "not judged" without waiting for its timeout,
and the block must be saved once its branch overtakes.

The loser is a block, a branch of three, a block that one node had first, and one while a relay is
down. With --bridge it comes from pool software, and from a node.
"""
# Variant: --bridge
import sys
import time

from kit import chain
from kit.bridges import call, give, node, start_bridge, validate_by
from kit.harness import init, output, ready, relay, until, verdict
from kit.operators import height, said, save, send, stop
from kit.peer_node import PeerNode

TIMEOUT = 60


def not_judged(blocks):
    began = time.monotonic()
    result = send(blocks, timeout=TIMEOUT)
    assert time.monotonic() - began < TIMEOUT / 4, said(result)
    assert result.returncode == 3, said(result)
    assert all(f"not judged {block.hash}" in result.stderr for block in blocks), said(result)
    return result.stderr


init(3)
for i in range(3):
    node(9100 + i)
    validate_by(i, 9100 + i)
relays = [relay(i) for i in range(3)]
assert ready(20, 3)
save(main := chain.empty_chain(5), timeout=30)
assert until(lambda: all(height(i) == 5 for i in range(3)), 10)
loser = chain.mine(main[-2], tag=2)

if "--bridge" in sys.argv:
    start_bridge("--rpc", 8404)
    assert call(8404, "submitblock", loser.raw.hex()) == "inconclusive"
    peer = PeerNode(follows=False)
    for block in [*main[:-1], nodes_loser := chain.mine(main[-2], tag=3)]:
        peer.take(block.raw)
    peer.connect()
    for block in loser, nodes_loser:
        line = f"block {block.hash} from"
        assert until(lambda: line in output("bridge"), TIMEOUT / 4), output("bridge")
        assert "is not judged" in output("bridge").split(line)[1].split("\n")[0], output("bridge")
    child = chain.mine(loser)
    assert call(8404, "submitblock", child.raw.hex()) is None
    verdict(until(lambda: all(height(i) == 6 for i in range(3)), 10), output("bridge")[-600:])

not_judged([loser])
not_judged(branch := chain.empty_chain(3, main[1], tag=3))
save([*branch, tip := chain.mine(branch[-1])])

ours, rival = (chain.mine(tip, tag=tag) for tag in (4, 5))
give(9100, [ours])
for port in 9101, 9102:
    give(port, [rival])
save([rival])
assert "only relay 0 holds it" in not_judged([ours])

stop(relays[0])
verdict(True, not_judged([chain.mine(tip, tag=6)]))
