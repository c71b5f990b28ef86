#!/usr/bin/python3
"""If the node at --node-rpc lacks the parent of a pool's block, the bridge must fetch that parent
and give it (K19).

bcoin is restarted and is one block behind; the bridge is not its peer, or it waits for a slow
one. The pool then submits a block, which both relays save. The node must get there. With
--control the same block comes from the relays instead.
"""
from kit.bridges import FIRST, call, node, node_rpc, relay_height, save, start_bridge, stop, tail
from kit.chain import mine
from kit.harness import CONTROL, DIR, init, ready, relay, until, verdict

init()
relay(0)
relay(1)
assert ready()
parent = mine(FIRST)
block = mine(parent)
start_bridge("--key", DIR / "net/pool.key", "--rpc", 8404, *node_rpc(9000))
it = node(9000)
assert save([parent]).returncode == 0 and until(lambda: call(9000, "getblockcount") == 1, 5)
stop(it)
node(9000)  # It keeps its chain in memory, so it is one block behind now.
answer = save([block]).returncode if CONTROL else call(8404, "submitblock", block.raw.hex())
got = until(lambda: call(9000, "getblockcount") == 2, 40)
verdict(
    got,
    (
        f"the answer was {answer!r}; the relays are at {relay_height(0)}, and the node at"
        f" {call(9000, 'getblockcount')}; {tail('bridge', 1)}"
    ),
)
