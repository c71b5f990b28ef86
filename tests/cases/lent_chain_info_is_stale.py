#!/usr/bin/python3
"""During an instant template, `getblockchaininfo` tells of that tip, and so must what it says
besides. A program has asked once while the pool's bcoin was still catching up, and asks again on a
rival's block. The states of the soft forks must be those that the node then gives for that block.

With --control it asks for the first time on the rival's block.
"""
from kit.bridges import call, save
from kit.free_coins import mine
from kit.harness import CONTROL, until, verdict
from kit.lending import BRIDGE, NODE, Pool
from kit.pools import after


def states(info):
    return {name: fork["status"] for name, fork in info["bip9_softforks"].items()}


pool = Pool(early=lambda: CONTROL or call(BRIDGE, "getblockchaininfo"))
rival = mine(pool.tip)
pool.held.may_validate.clear()
after(3, pool.held.may_validate.set)
assert save([rival]).returncode == 0
assert until(lambda: call(BRIDGE, "getbestblockhash") == rival.hash, 10)
lent = call(BRIDGE, "getblockchaininfo")
pool.reach(rival)
own = call(NODE, "getblockchaininfo")
assert lent["bestblockhash"] == own["bestblockhash"]
verdict(
    states(lent) == states(own),
    f"for height {own['blocks']} the bridge says {states(lent)}, and the node {states(own)}",
)
