#!/usr/bin/python3
"""While a pool takes its work from the bridge, only its own block may expose its hidden address.

The public address is hijacked. The node gets two blocks from another peer, which the relays lack.
They must leave once the pool has built on them. --own has the node show the pool's own block first.
"""
# Variant: --own
import sys

from kit import chain
from kit.bridges import call, relay_height, start_bridge
from kit.harness import DIR, output, until, verdict
from kit.neighbours import RELAYS, cut, relays
from kit.peer_node import PeerNode
from kit.pools import MiningNode, template

PUBLIC, HIDDEN, OWN = "127.9.0.2", "127.7.0.9", "--own" in sys.argv

relays()
miner, node = MiningNode(9000), PeerNode()
flags = "--key", DIR / "net/pool.key", "--bind", PUBLIC, "--hidden-bind", HIDDEN
start_bridge(*flags, "--rpc", 8404, *miner.flags)
node.connect()
assert until(lambda: node.links, 30)
assert template(8404)["height"] == 1
cut(PUBLIC, RELAYS)
assert until(lambda: "route: hidden" in output("bridge"), 30)

blocks = chain.empty_chain(1 if OWN else 3)
for block in blocks[:2]:
    node.take(block.raw)
    miner.extend(block.hash)
exposed = until(lambda: "exposed" in output("bridge"), 9)
call(8404, "submitblock", blocks[-1].raw.hex())
out = until(lambda: relay_height(0) == len(blocks), 15)
verdict(out and not exposed, f"exposed by the node's blocks: {exposed}; the pool's is out: {out}")
