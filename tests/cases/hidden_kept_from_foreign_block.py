#!/usr/bin/python3
"""No block may expose a pool's hidden address but one given to --rpc, and its ancestors.

The public address is hijacked. The node gets two blocks from another peer, which the relays lack.
They must leave once the pool has built on them. With --new-payee the node shows the pool's block,
with another payee, before pool software submits it.
"""
# Variant: --new-payee
import sys
from unittest.mock import patch

from kit import chain
from kit.bridges import call, relay_height, start_bridge
from kit.harness import DIR, output, until, verdict
from kit.neighbours import RELAYS, cut, relays
from kit.peer_node import PeerNode

PUBLIC, HIDDEN, NEW_PAYEE = "127.9.0.2", "127.7.0.9", "--new-payee" in sys.argv

relays()
start_bridge(
    "--key", DIR / "net/pool.key", "--bind", PUBLIC, "--hidden-bind", HIDDEN, "--rpc", 8404
)
node, earlier = PeerNode(), chain.empty_chain(2)
node.connect()
for block in earlier:
    call(8404, "submitblock", block.raw.hex())
assert until(lambda: node.tip() == earlier[-1].hash, 30)
cut(PUBLIC, RELAYS)
assert until(lambda: "route: hidden" in output("bridge"), 30)

with patch.object(chain, "key", return_value=chain.key(1)):
    strange = chain.empty_chain(1 if NEW_PAYEE else 2, earlier[-1])
for block in strange:
    node.take(block.raw)
exposed = until(lambda: "exposed" in output("bridge"), 9)
own = strange[0] if NEW_PAYEE else chain.mine(strange[-1])
call(8404, "submitblock", own.raw.hex())
out = until(lambda: relay_height(0) == own.height, 15)
verdict(out and not exposed, f"exposed by the node's blocks: {exposed}; the pool's is out: {out}")
