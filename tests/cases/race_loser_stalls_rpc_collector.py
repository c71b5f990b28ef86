#!/usr/bin/python3
"""With --node-rpc alone, the block that decides a race must reach the relays in a few seconds.

Each relay validates by a real bcoin, and so withholds the second block of a race. The pool's node
has that block, and 6 s later gets its child. With --by-bridge the pool gave the first to the
bridge's submitblock. With --control the node gets both at once.
"""
# Variant: --by-bridge
import sys
import time

from kit.bridges import call, give, node, node_rpc, relay_height, save, start_bridge, validate_by
from kit.chain import empty_chain
from kit.harness import CONTROL, init, ready, relay, until, verdict

init()
for i in 0, 1:
    node(9010 + i)
    validate_by(i, 9010 + i)
    relay(i)
assert ready(20)
main = empty_chain(8)
rival, child = empty_chain(2, main[-2], tag=1)
assert save(main).returncode == 0
node(9000)
BY_BRIDGE = "--by-bridge" in sys.argv
give(9000, main if BY_BRIDGE or CONTROL else [*main[:-1], rival])
start_bridge("--rpc", 8404, *node_rpc(9000))
call(8404, "getbestblockhash")
time.sleep(12)
if BY_BRIDGE:
    assert call(8404, "submitblock", rival.raw.hex()) is None
time.sleep(6)
give(9000, [rival, child])
assert call(9000, "getbestblockhash") == child.hash
began = time.monotonic()
came = until(lambda: relay_height(0) == 9, 10)
took = time.monotonic() - began
verdict(came, f"the relays {'had' if came else 'still lacked'} the winner after {took:.1f} s")
