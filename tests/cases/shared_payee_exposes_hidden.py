#!/usr/bin/python3
"""Once the pool has submitted two blocks with a payee in common, another's block exposes nothing.

The pool's blocks pay it 99.5%, and 0.5% to its software's author. So does another pool's block.
--dust: the pool has one payee, and the other's block pays that one unit. --control: no such output.
--solo: the reverse. The pool keeps 2%, and a new miner finds its block, which must get out.
"""
# Variant: --dust
# Variant: --solo
import sys

from kit import chain
from kit.bridges import call, start_bridge
from kit.harness import CONTROL, DIR, output, until, verdict
from kit.meters import coinbase_block
from kit.neighbours import RELAYS, cut, relays
from kit.peer_node import PeerNode

PUBLIC, HIDDEN, DUST = "127.9.0.2", "127.7.0.9", "--dust" in sys.argv
SOLO = "--solo" in sys.argv
POOL, OTHER, AUTHOR, GIFT = 0, 1, 2, chain.COIN if SOLO else chain.COIN // 4


def paying(parent, miner, others):
    shares = {miner: 50 * chain.COIN - sum(others.values()), **others}
    outs = [chain.u64(v) + chain.sized(b"\0\x14" + chain.key(k)[2]) for k, v in shares.items()]
    return coinbase_block(parent, b"".join(outs), len(outs))


relays()
flags = "--key", DIR / "net/pool.key", "--bind", PUBLIC, "--hidden-bind", HIDDEN
start_bridge(*flags, "--rpc", 8404)
node, tip = PeerNode(), chain.GENESIS
node.connect()
for _ in range(3):
    tip = paying(tip, POOL, {} if DUST else {AUTHOR: GIFT})
    assert call(8404, "submitblock", tip.raw.hex()) is None
assert until(lambda: node.tip() == tip.hash, 30)
cut(PUBLIC, RELAYS)
assert until(lambda: "route: hidden" in output("bridge"), 30)
node.take(paying(tip, OTHER, {} if CONTROL else {POOL: 1} if DUST else {AUTHOR: GIFT}).raw)
exposed = until(lambda: "exposed" in output("bridge"), 12)
verdict(exposed == SOLO, f"the block exposed the hidden address: {exposed}")
