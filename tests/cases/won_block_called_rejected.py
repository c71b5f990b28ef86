#!/usr/bin/python3
"""`submitblock` must not give a reason of rejection for a valid block that a relay has validated
and that wins (K20).

A pool mines on a tip that its bcoin does not have yet, as with --on-header. One of the two
relays is down, so no block is saved. The other relay takes it as its tip. Any answer is right
but a rejection. With --control the node has the parent beforehand.
"""
import signal

from kit.bridges import (
    FIRST,
    call,
    give,
    node,
    node_rpc,
    relay_height,
    save,
    start_bridge,
    stop,
    tail,
)
from kit.chain import mine
from kit.harness import CONTROL, DIR, init, ready, relay, until, verdict

init()
relays = relay(0), relay(1)
assert ready()
parent = mine(FIRST)
block = mine(parent)
start_bridge("--key", DIR / "net/pool.key", "--rpc", 8404, *node_rpc(9000))
it = node(9000)
assert save([parent]).returncode == 0 and until(lambda: call(9000, "getblockcount") == 1, 5)
stop(it)
node(9000)  # It keeps its chain in memory, so it is one block behind now.
if CONTROL:
    give(9000, [parent])
stop(relays[1], signal.SIGTERM)
answer = call(8404, "submitblock", block.raw.hex())
verdict(
    answer in (None, "duplicate", "inconclusive", "duplicate-inconclusive"),
    f"the answer is {answer!r}; relay 0 is at {relay_height(0)}; the log ends: {tail('bridge', 2)}",
)
