#!/usr/bin/python3
"""No block that comes after most of the mining power was cut off may be counted. A pool with 60%
mines at one site, and has an idle bridge under the same key at another. The mining site is cut off,
a deposit gets six blocks, and the site returns with a branch that spends the coin again.

--control: the idle site does not run.
"""
import time

from kit import chain
from kit.deposits import Exchange, Pool, are_fresh, double_spend, listed, network_at, start_relays
from kit.harness import CONTROL, until, verdict
from kit.neighbours import RELAYS, cut, heal
from kit.operators import save

MAIN = "127.1.0.1"
listed(3, "large", "small")
start_relays(3)
large = Pool("large", "--site", "main", "--bind", MAIN)
small = Pool("small", "--bind", "127.2.0.1")
spare = [] if CONTROL else [Pool("large", "--site", "spare", "--bind", "127.5.0.1", label="spare")]
assert are_fresh(large, small, *spare)
time.sleep(3)
old = chain.empty_chain(100)
for block in old:
    (large if block.height % 5 < 3 else small).mine(block)
    time.sleep(0.1)
exchange = Exchange(101)
assert exchange.shows(20, safe_height=100, hold=None), exchange.risks()

cut(MAIN, RELAYS)
time.sleep(32)
seen = network_at(0)
deposit, paying, rival = double_spend(old[0].coinbase, old[-1])
save(paying)
credited = until(lambda: exchange.has_credited(deposit), 12)
heal()
large.mine(*rival)
assert exchange.has_tip(rival[-1], 20)
time.sleep(1)
verdict(not credited, (exchange.last_words(), exchange.risks(), "relay 0 in the cut:", seen))
