#!/usr/bin/python3
"""In a hijack, a pool's block must leave by the hidden address in seconds, with its ancestors. That
holds too if the bridge is killed just after it was given the block, and only the node has it then.

The node (bcoin) has had others' blocks since the hijack began, with one race among them. --long: no
race; two such blocks came 30 s apart, and the pool's comes 38 s after the second. --rpc: the node
is no peer of the bridge. --control: no race, and no long wait.

--many: it builds on 110 foreign blocks. --buried: and another follows it at once. --live: the
bridge is not killed.
"""
# Variant: --rpc --many
# Variant: --rpc --many --buried
# Variant: --rpc --many --live
# Variant: --many --buried
# Variant: --long --live
# Variant: --rpc
import sys
import time
from unittest.mock import patch

from kit import chain
from kit.bridges import call, give, node, node_rpc, relay_height, start_bridge, stop
from kit.harness import CONTROL, DIR, output, until, verdict
from kit.neighbours import RELAYS, cut, relays

PUBLIC, HIDDEN, LONG = "127.9.0.2", "127.7.0.9", "--long" in sys.argv
MANY = "--many" in sys.argv

relays()
flags = "--key", DIR / "net/pool.key", "--bind", PUBLIC, "--hidden-bind", HIDDEN
flags += ("--state", DIR / "state", "--rpc", 8404, *node_rpc(9000))
bridge = start_bridge(*flags)
node(9000, peer=0 if "--rpc" in sys.argv else 8403)
for last in chain.empty_chain(2):
    assert call(8404, "submitblock", last.raw.hex()) is None
assert until(lambda: relay_height(0) == 2, 10)
time.sleep(8)
cut(PUBLIC, RELAYS)
assert until(lambda: "route: hidden" in output("bridge"), 30)

with patch.object(chain, "key", return_value=chain.key(1)):
    first, second = chain.empty_chain(2, last)
    rivals = chain.empty_chain(110 if MANY else 2, second if CONTROL else first, tag=1)
steps = [([first], 30), ([second], 38)] if LONG else [([first, second], 4), (rivals, 4)]
for others, pause in steps:
    give(9000, others)
    time.sleep(pause)
assert "exposed" not in output("bridge")
own, above = chain.mine(others[-1]), []
if "--buried" in sys.argv:
    with patch.object(chain, "key", return_value=chain.key(1)):
        above = [chain.mine(own)]
assert call(8404, "submitblock", own.raw.hex()) is None
give(9000, above)
if "--live" not in sys.argv:
    assert until(lambda: bytes.fromhex(own.hash)[::-1] in (DIR / "state/mined").read_bytes(), 10)
    stop(bridge)
    start_bridge(*flags)
assert call(9000, "getblockhash", own.height) == own.hash
began = time.monotonic()
out = until(lambda: relay_height(0) >= own.height, 20)
took = time.monotonic() - began
verdict(
    took < 15,
    f"the pool's block was {'out' if out else 'still not out'} after {took:.1f} s",
)
