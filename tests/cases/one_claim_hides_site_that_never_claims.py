#!/usr/bin/python3
"""A block is safe only once pools that mined 80% have built on it. A pool has its 60% stated, since
its main site submits only to its node. Its second site has claimed one block of 100. The main site
is cut off, a deposit gets six blocks, and that site returns with a branch that undoes them.

--control: the second site has claimed no block.
"""
import time

from kit import chain
from kit.bridges import relay_height
from kit.deposits import Exchange, Pool, are_fresh, double_spend, listed, network_at, start_relays
from kit.harness import CONTROL, until, verdict
from kit.neighbours import RELAYS, cut, heal
from kit.peer_node import PeerNode

MAIN = "127.1.0.1"
listed(3, large=60, small=40)
start_relays(3)
main = Pool("large", "--site", "main", "--bind", MAIN)
second = Pool("large", "--site", "second", "--bind", "127.5.0.1", label="second")
small = Pool("small", "--bind", "127.2.0.1")
assert are_fresh(main, second, small)
node = PeerNode()
node.connect(main.port + 1)
old = chain.empty_chain(100)
for block in old:
    if block.height == 50 and not CONTROL:
        second.mine(block)
    elif block.height % 5 < 3:
        node.take(block.raw)
    else:
        small.mine(block)
    assert until(lambda: node.tip() == block.hash and relay_height(0) == block.height, 10)
exchange = Exchange(101)
assert exchange.shows(20, safe_height=100, hold=None), exchange.risks()

cut(MAIN, RELAYS)
time.sleep(23)
deposit, paying, rival = double_spend(old[0].coinbase, old[-1])
small.mine(*paying)
credited = until(lambda: exchange.has_credited(deposit), 10)
dark = network_at(0)["dark_mining_percent"]
for block in rival:
    node.take(block.raw)
heal()
assert exchange.has_tip(rival[-1], 30)
time.sleep(1)
verdict(not credited, (exchange.last_words(), exchange.risks(), "dark in the cut:", dark))
