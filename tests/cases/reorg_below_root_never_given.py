#!/usr/bin/python3
"""The bridge must give the relays its node's best chain, however deep that forks (K17, C1).

The relays and bcoin have the same 1,000 blocks when the bridge starts. Then the node learns of a
branch with more work that forks 150 below the tip. The relays must get it. With --control the
bridge was there from the first block.
"""
import json
import time

from kit.bridges import call, give, node, node_rpc, relay_height, save, start_bridge
from kit.chain import empty_chain
from kit.harness import CONTROL, DIR, init, output, ready, relay, run, until, verdict

init()
relay(0)
relay(1)
assert ready()
flags = "--state", DIR / "state", *node_rpc(9000)
if CONTROL:
    start_bridge(*flags)
main = empty_chain(1000)
node(9000, 8403)
give(9000, main)
assert save(main).returncode == 0
time.sleep(3)
if not CONTROL:
    start_bridge(*flags)
assert until(
    lambda: "is connected" in output("bridge") and "at height 1000\n" in output("bridge"), 30
)
time.sleep(3)
give(9000, empty_chain(152, main[-151], tag=1))
assert call(9000, "getblockcount") == 1002
got = until(lambda: relay_height(0) == relay_height(1) == 1002, 60)
status = json.loads(run("tessera-client", "status", "--state", DIR / "state", "--json").stdout)
verdict(
    got,
    (
        f"the node is at 1002, the relays at {relay_height(0)}; the bridge is {status['state']},"
        f" with troubles {status['troubles']}"
    ),
)
