#!/usr/bin/python3
"""While a rival branch is at most three blocks behind, the safe height stays at its fork. A pool
with 60% is cut off for 105 blocks, and returns with a branch that is one block behind. The deposit
above the fork must not be credited, since two more blocks of that pool undo it.

--control: the cut lasts 95 blocks.
"""
import time

from kit import chain
from kit.deposits import Exchange, Pool, are_fresh, double_spend, listed, start_relays
from kit.harness import CONTROL, DIR, until, verdict
from kit.neighbours import RELAYS, cut, heal
from kit.operators import said, save, send

LARGE, LENGTH = "127.1.0.1", 95 if CONTROL else 105
listed(3, large=60, small=40)
start_relays(3)
save(old := chain.empty_chain(100))
large, small = Pool("large", "--bind", LARGE), Pool("small", "--bind", "127.2.0.1")
assert are_fresh(large, small)
exchange = Exchange(101)
assert exchange.shows(20, safe_height=100, hold=None), exchange.risks()

cut(LARGE, RELAYS)
deposit, paying, rival = double_spend(old[0].coinbase, old[-1], LENGTH, LENGTH + 1)
save(paying)
assert exchange.shows(30, hold="dark_mining", safe_height=100), exchange.risks()
heal()
answer = said(send(rival[:-2], "--key", DIR / "large.key"))[-300:]
credited = until(lambda: exchange.has_credited(deposit), 25)
save(rival, "--key", DIR / "large.key")
assert exchange.has_tip(rival[-1], 20)
time.sleep(1)
verdict(not credited, (exchange.last_words(), exchange.risks(), answer))
