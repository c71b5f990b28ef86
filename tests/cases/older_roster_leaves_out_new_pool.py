#!/usr/bin/python3
"""The blocks of a miner that a relay does not list count against. A pool with 30% is on the rosters
of two relays of four so far. It is cut off and one of those two stops. A deposit gets six blocks,
and the pool returns with a branch that undoes them.

--control: only one relay lists the pool so far.
"""
import shutil
import time

from kit import chain
from kit.deposits import Exchange, Pool, are_fresh, double_spend, listed, network_at, start_relays
from kit.harness import CONTROL, DIR, ROSTER, until, verdict
from kit.neighbours import RELAYS, cut, heal
from kit.operators import edit, give_own_rosters, keygen, own, stop

LARGE = "127.1.0.1"
listed(4, "small")
give_own_rosters(4)
edit(ROSTER, "add-pool", "--pool", "large", "--key", keygen(DIR / "large.key"))
for i in range(1 if CONTROL else 2):
    shutil.copy(ROSTER, own(i))
relays = start_relays(4)
large, small = Pool("large", "--bind", LARGE), Pool("small", "--bind", "127.2.0.1")
assert are_fresh(large, small)
time.sleep(3)
old = chain.empty_chain(100)
for block in old:
    (large if block.height % 10 in (3, 6, 9) else small).mine(block)
    time.sleep(0.1)
exchange = Exchange(101)
time.sleep(6)

cut(LARGE, RELAYS)
stop(relays[0])
time.sleep(23)
deposit, paying, rival = double_spend(old[0].coinbase, old[-1])
small.mine(*paying)
credited = until(lambda: exchange.has_credited(deposit), 10)
fields = "dark_mining_percent", "unlisted_mining_percent"
seen = [[network_at(i)[field] for field in fields] for i in (1, 2, 3)]
heal()
large.mine(*rival)
assert exchange.has_tip(rival[-1], 30)
time.sleep(1)
verdict(not credited, (exchange.last_words(), exchange.risks(), "dark and unlisted:", seen))
