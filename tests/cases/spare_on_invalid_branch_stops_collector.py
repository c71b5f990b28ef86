#!/usr/bin/python3
"""With --node-rpc alone, the first node's new block must reach the relays, although a spare with
laxer rules is on a longer branch that they have rejected. With --calls, the pool's calls must go to
that node too, also if it is named second (--lax-first) and as the branch grows. With --control the
spare is on the relays' chain.
"""
# Variant: --calls
# Variant: --calls --lax-first
import sys
import time

from kit.bridges import call, give, node, node_rpc, relay_height, save
from kit.chain import empty_chain, mine
from kit.harness import CONTROL, bridge, until, verdict

node(9000)
node(9001, prelude="bcoin.consensus.getReward = () => 1e12;\n")
*main, new = empty_chain(9)
bad = mine(main[-1], extra_reward=5, tag=3)
give(9000, main)
*branch, later = bad, *empty_chain(4, bad)
give(9001, main if CONTROL else [*main, *branch])
first, second = (9001, 9000) if "--lax-first" in sys.argv else (9000, 9001)
bridge(*node_rpc(first), *node_rpc(second))
assert save(main).returncode == 0
time.sleep(5)
give(9000, [new])
assert call(9000, "getblockcount") == 9
good = until(lambda: relay_height(0) == 9, 45)
if "--calls" in sys.argv:
    assert good
    good = call(8404, "getblockcount") == 9
    give(9001, [] if CONTROL else [later])
    good &= not until(lambda: call(8404, "getblockcount") != 9, 3)
verdict(good, f"the relays are at {relay_height(0)}, the pool at {call(8404, 'getblockcount')}")
