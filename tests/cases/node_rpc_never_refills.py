#!/usr/bin/python3
"""With --node-rpc alone, the relays get what they lack of the node's best chain, also a block that
the bridge has already heard of.

Of three relays only one is up while blocks 4 to 24 come. It fails, and the other two return. The
pool then mines blocks 25 and 26. With --control bcoin is also the bridge's peer.
"""
from kit.bridges import call, node, node_rpc, relay_height, save, start_bridge, stop, tail
from kit.chain import empty_chain
from kit.harness import CONTROL, init, ready, relay, until, verdict

init(3)
relays = [relay(i) for i in range(3)]
assert ready(15, 3)
start_bridge("--rpc", 8404, *node_rpc(9000))
node(9000, 8403 if CONTROL else 0)
blocks = empty_chain(26)
assert save(blocks[:3]).returncode == 0
assert until(lambda: all(relay_height(i) == 3 for i in range(3)), 10)
stop(relays[1])
stop(relays[2])
save(blocks[3:24], timeout=5)
assert until(lambda: call(9000, "getblockcount") == 24, 15)
stop(relays[0])
relay(1)
relay(2)
assert until(lambda: relay_height(1) >= 3 and relay_height(2) >= 3, 20)
answers = [call(8404, "submitblock", block.raw.hex()) for block in blocks[24:]]
good = until(lambda: relay_height(1) == relay_height(2) == 26, 60)
verdict(
    good,
    f"submitblock said {answers}; the node is at {call(9000, 'getblockcount')}, the relays"
    f" at {relay_height(1)} and {relay_height(2)}; {tail('bridge', 3)}",
)
