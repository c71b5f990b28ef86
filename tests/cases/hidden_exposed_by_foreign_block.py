#!/usr/bin/python3
"""Only a pool's own block may cost it its hidden address, and the operator hears of any other that
is kept in.

The pool's public address is hijacked. Its node gets a block from another peer, perhaps the
hijacker, and the relays lack it. With --control the relays have it first. --same-payee: it pays
just as the pool's earlier blocks do. --trust-node-blocks: the bridge has that flag, so the block
must leave.
"""
# Variant: --same-payee
# Variant: --trust-node-blocks
import sys
import time

from kit import chain
from kit.bridges import call, relay_height, start_bridge
from kit.harness import CONTROL, DIR, ROSTER, output, run, until, verdict
from kit.meters import submit_all
from kit.neighbours import RELAYS, cut, relays
from kit.peer_node import PeerNode

PUBLIC, HIDDEN, TRUST = "127.9.0.2", "127.7.0.9", "--trust-node-blocks" in sys.argv
relays()
flags = "--key", DIR / "net/pool.key", "--bind", PUBLIC, "--hidden-bind", HIDDEN
start_bridge(*flags, *(["--trust-node-blocks"] if TRUST else ["--rpc", 8404]))
node = PeerNode()
node.connect()
*earlier, foreign = chain.empty_chain(4 if "--same-payee" in sys.argv else 1)
for block in earlier:
    assert call(8404, "submitblock", block.raw.hex()) is None
assert until(lambda: node.links and len(node.chain) == foreign.height, 30)
cut(PUBLIC, RELAYS)
assert until(lambda: "route: hidden" in output("bridge"), 30)

if CONTROL:
    submit_all([foreign])
    time.sleep(2)
node.take(foreign.raw)
if TRUST:
    verdict(until(lambda: relay_height(0) == foreign.height, 15), "the node's block must get out")
exposed = until(lambda: "exposed" in output("bridge"), 15)
told = f"trouble (kept_in): block {foreign.hash}" in output("bridge")
if exposed or told == CONTROL:
    verdict(False, f"the address is exposed: {exposed}; there is a trouble: {told}")
submit_all([foreign])
assert CONTROL or until(lambda: "trouble ended (kept_in)" in output("bridge"), 10)
neither = run("tessera-client", "bridge", "--roster", ROSTER, *flags, "--listen", 0, timeout=20)
verdict(neither.returncode == 2 and "--trust-node-blocks" in neither.stderr, neither.stderr)
