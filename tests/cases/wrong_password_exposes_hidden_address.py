#!/usr/bin/python3
"""Only the pool's own blocks may expose a hidden address. The bridge runs as in docs/pools.md, and
its public address is hijacked. A local caller whose password the node refuses submits a block that
builds on nothing known. The hidden address must stay hidden. The pool's next block must get out,
though its software has another password than the bridge, and has made no call before.

--trust: the bridge also has `--trust-node-blocks`.
--invalid: the first block is the pool's, and its node calls it invalid.
--hung: the pool has asked for work, and its node then hangs.
--control: the bridge has `--rpc-credentials`.
"""
# Variant: --trust
# Variant: --invalid
# Variant: --hung
import sys
from contextlib import suppress

from kit import chain
from kit.bridges import call, credentials, relay_height, start_bridge
from kit.harness import CONTROL, DIR, output, until, verdict
from kit.hidden import exposed
from kit.neighbours import RELAYS, cut, relays
from kit.pools import TERMS, FullerNode, background

PUBLIC, HIDDEN, POOL = "127.9.0.2", "127.7.0.9", "x:secret" if CONTROL else "pool:own"

(own,) = chain.empty_chain(1)
node = FullerNode(8332, [own], password={"x:secret", POOL})
relays()
flags = "--key", DIR / "net/pool.key", "--state", DIR / "state", "--rpc", 8404, *node.flags
flags += "--node-rpc-credentials", credentials(), "--bind", PUBLIC, "--hidden-bind", HIDDEN
flags += ("--trust-node-blocks",) * ("--trust" in sys.argv)
start_bridge(*flags, *("--rpc-credentials", credentials()) * CONTROL)
cut(PUBLIC, RELAYS)
assert until(lambda: "route: hidden" in output("bridge"), 20)

answer = "refused"
if "--invalid" in sys.argv:
    node.refusal = "bad-cb-amount"
    answer = call(8404, "submitblock", chain.empty_chain(1, tag=7)[0].raw.hex(), password=POOL)
    node.refusal = None
else:
    with suppress(ValueError):
        orphan = chain.empty_chain(5, tag=7)[-1]
        answer = call(8404, "submitblock", orphan.raw.hex(), password="guest:wrong")
for_nothing = until(exposed, 8)
if "--hung" in sys.argv:
    assert call(8404, "getblocktemplate", TERMS, password=POOL)["height"] == 1
    node.may_answer.clear()
background(lambda: call(8404, "submitblock", own.raw.hex(), password=POOL))
is_out = until(lambda: relay_height(0) == 1, 30)
verdict(
    not for_nothing and is_out,
    f"the first block got {answer}, and exposed {for_nothing}; the pool's is out: {is_out}",
)
