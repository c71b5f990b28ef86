#!/usr/bin/python3
"""A pool's mining power is its share of the last 2,880 blocks, and nothing is counted while over
20% is dark. A pool mines a twentieth of one day's blocks and 30% of the next day's, and is then cut
off. The exchange must hold.

--control: there is no first day.
"""
import time

from kit import chain
from kit.deposits import Exchange, Pool, are_fresh, double_spend, listed, network_at, start_relays
from kit.harness import CONTROL, until, verdict
from kit.neighbours import RELAYS, cut
from kit.operators import save

GROWN, FIRST_DAY = "127.1.0.1", 0 if CONTROL else 2800
listed(3, "grown", "rest")
start_relays(3)
grown, rest = Pool("grown", "--bind", GROWN), Pool("rest", "--bind", "127.2.0.1")
assert are_fresh(grown, rest)
time.sleep(3)
old = chain.empty_chain(FIRST_DAY + 2880)
for block in old:
    (grown if block.height % 20 < (1 if block.height <= FIRST_DAY else 6) else rest).mine(block)
exchange = Exchange(len(old) + 1)
assert exchange.shows(20, safe_height=len(old), hold=None), exchange.risks()

cut(GROWN, RELAYS)
time.sleep(30)
deposit, paying, _ = double_spend(old[0].coinbase, old[-1])
save(paying)
credited = until(lambda: exchange.has_credited(deposit), 12)
seen = {name: network_at(0)[name] for name in ("incident_mining", "dark_mining_percent")}
verdict(not credited, (exchange.risks(), seen))
