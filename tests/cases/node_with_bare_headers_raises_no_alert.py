#!/usr/bin/python3
"""While its node is behind, a relay says that it holds blocks back, and why. Here the nodes have
lost their last blocks and have only the headers again, as Bitcoin Core has for all of a sync. Once
they have the bodies, the block must be saved.

With --ahead they also have headers above the new block, so that no list of tips shows that.
"""
# Variant: --ahead
import sys

from kit import chain
from kit.core_rpc import CoreRpc
from kit.harness import init, ready, relay, until, verdict
from kit.operators import headline, height, said, save, send

init()
nodes = [CoreRpc(9000 + i).validates_for(i) for i in (0, 1)]
relay(0)
relay(1)
assert ready(20)
best = chain.empty_chain(23)
save(best[:20])
for node in nodes:
    with node.lock:
        for block in best[10:20]:
            node.known[block.hash].has_body = node.known[block.hash].validated = False
        for block in best[20:] if "--ahead" in sys.argv else ():
            node.take_header(block.raw[:80])
        node.activate()
sent = send(best[20:21], timeout=4)
assert sent.returncode == 3 and "node is behind" in sent.stderr, said(sent)
for i in 0, 1:
    assert "holding blocks back: the validating node is behind" in headline(i), headline(i)
for node in nodes:
    for block in best[10:20]:
        node.locked("submitblock", [block.raw.hex()])
verdict(
    until(lambda: height(0) == height(1) == 21 and "holding" not in headline(0), 10), headline(0)
)
