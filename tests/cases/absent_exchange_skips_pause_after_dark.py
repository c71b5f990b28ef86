#!/usr/bin/python3
"""The safe height stands still while over 20% of the power is dark, and for 10 s more. One cut
takes a pool with 60% and the exchange for 25 s, in which a deposit gets six blocks. The exchange is
back just after the pool, whose branch reaches the relays 9 s after it is heard, and undoes them.

--control: the exchange is not cut off.
"""
import time

from kit import chain
from kit.deposits import EXCHANGE, Exchange, Pool, are_fresh, double_spend, listed, network_at
from kit.deposits import start_relays
from kit.harness import CONTROL, until, verdict
from kit.neighbours import RELAYS, cut, heal, uncut
from kit.operators import save

LARGE = "127.1.0.1"
listed(3, large=60, small=40)
start_relays(3)
save(old := chain.empty_chain(100))
large, small = Pool("large", "--bind", LARGE), Pool("small", "--bind", "127.2.0.1")
assert are_fresh(large, small)
exchange = Exchange(101)
assert exchange.shows(20, safe_height=100, hold=None), exchange.risks()

for address in [LARGE] if CONTROL else [LARGE, EXCHANGE]:
    cut(address, RELAYS)
deposit, paying, rival = double_spend(old[0].coinbase, old[-1])
time.sleep(2)
save(paying)
time.sleep(23)
assert network_at(0)["dark_mining_percent"] == 60
uncut(LARGE, RELAYS)
assert until(lambda: not any(network_at(i)["dark_mining_percent"] for i in range(3)), 15)
heal()
ended = time.monotonic() - exchange.began
time.sleep(9)
large.mine(*rival)
assert exchange.has_tip(rival[-1], 20)
time.sleep(1)
text = exchange.last_words(), f"the pool was heard at {ended:.1f}:", exchange.risks()
verdict(not exchange.has_credited(deposit), text)
