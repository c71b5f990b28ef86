#!/usr/bin/python3
"""A node on a branch that the relays have rejected gets none of the pool's calls (docs/bridge.md).

The bridge has --state, and is restarted while it is cut off. The fork is 20 blocks back. --control:
it is cut off, and not restarted.
"""
import time

from kit.bridges import call, give, node, node_rpc, save, start_bridge
from kit.chain import empty_chain, mine
from kit.harness import CONTROL, DIR, known_bug, output, until, verdict
from kit.neighbours import RELAYS, cut, relays, stop

OWN = "127.9.0.2"
relays()
node(9000)
node(9001, prelude="bcoin.consensus.getReward = () => 1e12;\n")
main = empty_chain(60)
bad = mine(main[39], extra_reward=5, tag=3)
give(9000, main)
give(9001, [*main[:40], bad, *empty_chain(30, bad)])
assert save(main).returncode == 0
flags = "--rpc", 8404, "--bind", OWN, "--state", DIR / "state", *node_rpc(9000), *node_rpc(9001)
bridge = start_bridge(*flags)
assert until(lambda: "is rejected" in output("bridge"), 20)
time.sleep(3)
cut(OWN, RELAYS)
if not CONTROL:
    stop(bridge)
    start_bridge(*flags, fresh=False)
time.sleep(3)
heights = []
for _ in range(5):
    time.sleep(1)
    heights.append(call(8404, "getblocktemplate", {"rules": ["segwit"]}).get("height"))
known_bug("bridge-138")
verdict(
    72 not in heights,
    f"{heights.count(72)} of 5 templates, one a second, were on the invalid branch",
)
