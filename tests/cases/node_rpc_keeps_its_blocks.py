#!/usr/bin/python3
"""With --node-rpc alone, the relays get what they lack of the node's best chain.

bcoin has a longer branch than theirs, as when its pool has mined through a long cut. Another
node is the bridge's peer.
"""
from kit.bridges import call, give, node, node_rpc, relay_height, save, tail
from kit.chain import empty_chain, mine
from kit.harness import bridge, until, verdict

theirs = empty_chain(5)
own = theirs[:2]
while len(own) < 8:
    own.append(mine(own[-1], tag=1))
node(9000)
bridge(*node_rpc(9000))
assert save(theirs).returncode == 0
node(9001, 8403)
assert until(lambda: call(9001, "getblockcount") == len(theirs), 20)
give(9000, own)
good = until(lambda: relay_height(0) == relay_height(1) == len(own), 20)
verdict(good, f"the relays are at height {relay_height(0)}; {tail('bridge', 1)}")
