#!/usr/bin/python3
"""A hijacked pool's own block must leave by its hidden address, also after the bridge restarts.

The bridge has bcoin by --node-rpc alone, and trusts its blocks. Pool software gives bcoin one while
the bridge is down. With --control bcoin is a peer too.
"""
from kit import chain
from kit.bridges import call, node, node_rpc, relay_height, save, start_bridge, stop, tail
from kit.harness import CONTROL, DIR, output, until, verdict
from kit.neighbours import RELAYS, cut, relays

PUBLIC, HIDDEN = "127.9.0.2", "127.7.0.9"


relays()
*old, own = chain.empty_chain(4)
assert save(old).returncode == 0
flags = "--key", DIR / "net/pool.key", "--bind", PUBLIC, "--hidden-bind", HIDDEN
flags += ("--state", DIR / "state", "--rpc", 8404, *node_rpc(9000), "--trust-node-blocks")
bridge = start_bridge(*flags)
node(9000, peer=8403 if CONTROL else 0)
assert until(lambda: call(9000, "getblockcount") == 3, 20)
cut(PUBLIC, RELAYS)
assert until(lambda: "route: hidden" in output("bridge"), 30)
stop(bridge)
call(9000, "submitblock", own.raw.hex())
assert until(lambda: call(9000, "getblockcount") == 4, 10)
start_bridge(*flags)
good = until(lambda: relay_height(0) == 4, 30)
verdict(good, f"the relays are at height {relay_height(0)} of 4; {tail('bridge', 2)}")
