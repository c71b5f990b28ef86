#!/usr/bin/python3
"""A node on a branch that the relays have rejected gets none of the pool's calls (docs/bridge.md).

The bridge has --state, and is restarted twice while it is cut off. The fork is 20 blocks back, or
with --shallow 3. --control: it is cut off, and not restarted.
"""
# Variant: --shallow
import sys
import time

from kit.bridges import call, give, node, node_rpc, save, start_bridge
from kit.chain import empty_chain, mine
from kit.harness import CONTROL, DIR, output, until, verdict
from kit.neighbours import RELAYS, cut, relays, stop

OWN = "127.9.0.2"
FORK = 57 if "--shallow" in sys.argv else 40
relays()
node(9000)
node(9001, prelude="bcoin.consensus.getReward = () => 1e12;\n")
main = empty_chain(60)
bad = mine(main[FORK - 1], extra_reward=5, tag=3)
give(9000, main)
give(9001, [*main[:FORK], bad, *empty_chain(70 - FORK, bad)])
assert save(main).returncode == 0
flags = "--rpc", 8404, "--bind", OWN, "--state", DIR / "state", *node_rpc(9000), *node_rpc(9001)
bridge = start_bridge(*flags)
assert until(lambda: "is rejected" in output("bridge"), 20)
time.sleep(3)
cut(OWN, RELAYS)
for run in range(0 if CONTROL else 2):
    time.sleep(2)
    stop(bridge)
    bridge = start_bridge(*flags, label=f"bridge-{run}", fresh=False)
    assert until(lambda: "taking submitblock" in output(f"bridge-{run}"), 10)
heights = []
for _ in range(5):
    heights.append(call(8404, "getblocktemplate", {"rules": ["segwit"]}).get("height"))
    time.sleep(1)
verdict(
    heights == [61] * 5,
    f"templates, one a second, were for {heights}; 72 is on the invalid branch",
)
