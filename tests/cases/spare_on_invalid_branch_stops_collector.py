#!/usr/bin/python3
"""With --node-rpc alone, the first node's new block must reach the relays, although a spare with
laxer rules is on a longer branch that they have rejected. With --calls, the pool's calls must go to
the first node too. With --control the spare is on the relays' chain.
"""
# Variant: --calls
import sys
import time

from kit.bridges import call, give, node, node_rpc, relay_height, save
from kit.chain import empty_chain, mine
from kit.harness import CONTROL, bridge, known_bug, until, verdict

node(9000)
node(9001, prelude="bcoin.consensus.getReward = () => 1e12;\n")
*main, new = empty_chain(9)
bad = mine(main[-1], extra_reward=5, tag=3)
give(9000, main)
give(9001, main if CONTROL else [*main, bad, *empty_chain(3, bad)])
bridge(*node_rpc(9000), *node_rpc(9001))
assert save(main).returncode == 0
time.sleep(5)
give(9000, [new])
assert call(9000, "getblockcount") == 9
good = until(lambda: relay_height(0) == 9, 45)
if "--calls" in sys.argv:
    known_bug("bridge-138")
    assert good
    good = call(8404, "getblockcount") == 9
verdict(good, f"the relays are at {relay_height(0)}, the pool at {call(8404, 'getblockcount')}")
