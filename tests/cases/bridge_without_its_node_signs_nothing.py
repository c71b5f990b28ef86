#!/usr/bin/python3
"""A pool's miners build on its node's tip, so only that counts. The node of a pool with 60% takes a
block, which becomes safe. The node then loses its bridge, and may mine on by itself. The blocks
that the restarted bridge gets must not become safe until the node has them.
"""
from kit import chain
from kit.deposits import Exchange, Pool, are_fresh, listed, start_relays
from kit.harness import until, verdict
from kit.operators import save, stop
from kit.peer_node import PeerNode

listed(3, large=60, small=40)
start_relays(3)
large, small = Pool("large", "--bind", "127.1.0.1"), Pool("small", "--bind", "127.2.0.1")
assert are_fresh(large, small)
node = PeerNode()
node.connect(large.port + 1)
save(old := chain.empty_chain(3))
exchange = Exchange(4)
assert exchange.shows(20, safe_height=3, hold=None), exchange.risks()
assert node.tip() == old[-1].hash

stop(large.process)
large.start()
small.mine(*(new := chain.empty_chain(6, old[-1])))
until(lambda: exchange.risks()[-1][1] > 3, 12)
highest = max(height for _, height, _, _ in exchange.risks())
node.connect(large.port + 1)
verdict(highest == 3 and exchange.shows(40, safe_height=9, hold=None), exchange.risks())
