#!/usr/bin/python3
"""A block is safe only once the relays have heard most of the mining power after it came. With
default settings, a listed pool mines 60 of 100 blocks, which it gives the relays by `submit --key`,
and never follows. It is then cut off. A deposit gets six blocks, and the pool's branch undoes them.

--control: the pool's blocks come by its bridge.
"""
import time

from kit import chain
from kit.deposits import Exchange, Pool, are_fresh, double_spend, listed, network_at, start_relays
from kit.harness import CONTROL, DIR, until, verdict
from kit.neighbours import RELAYS, cut, heal
from kit.operators import save

LARGE = "127.1.0.1"
listed(3, "large", "small")
start_relays(3)
small = Pool("small", "--bind", "127.2.0.1")
large = Pool("large", "--bind", LARGE) if CONTROL else None
assert are_fresh(*filter(None, (small, large)))


def mine_large(*blocks):
    large.mine(*blocks) if CONTROL else save(blocks, "--key", DIR / "large.key", "--bind", LARGE)


old = chain.empty_chain(100)
for block in old:
    mine_large(block) if block.height % 5 < 3 else small.mine(block)
    time.sleep(0.05)
exchange = Exchange(101)
assert exchange.shows(25, safe_height=100, hold=None) or not CONTROL, exchange.risks()

cut(LARGE, RELAYS)
time.sleep(25)
deposit, paying, rival = double_spend(old[0].coinbase, old[-1])
small.mine(*paying)
credited = until(lambda: exchange.has_credited(deposit), 12)
seen = {name: value for name, value in network_at(0).items() if name.startswith("dark")}
heal()
mine_large(*rival)
assert exchange.has_tip(rival[-1], 20)
time.sleep(1)
verdict(not credited, (exchange.last_words(), exchange.risks(), seen))
