#!/usr/bin/python3
"""A block is safe only once the relays have heard most of the mining power after it came. The
bridge of a pool with 60% is restarted, and a cut begins while it is down. A deposit then gets six
blocks, and the pool returns with a branch that undoes them.

--control: the bridge is killed, and not stopped.
"""
import time

from kit import chain
from kit.deposits import Exchange, Pool, are_fresh, double_spend, listed, start_relays
from kit.harness import CONTROL, until, verdict
from kit.neighbours import RELAYS, cut, heal
from kit.operators import save

LARGE = "127.1.0.1"
listed(3, large=60, small=40)
start_relays(3)
save(old := chain.empty_chain(100))
large, small = Pool("large", "--bind", LARGE), Pool("small", "--bind", "127.2.0.1")
assert are_fresh(large, small)
exchange = Exchange(101)
assert exchange.shows(20, safe_height=100, hold=None), exchange.risks()

large.process.kill() if CONTROL else large.process.terminate()
large.process.wait()
cut(LARGE, RELAYS)
large.start()
time.sleep(25)
deposit, paying, rival = double_spend(old[0].coinbase, old[-1])
save(paying)
credited = until(lambda: exchange.has_credited(deposit), 12)
heal()
large.mine(*rival)
assert exchange.has_tip(rival[-1], 20)
time.sleep(1)
verdict(not credited, (exchange.last_words(), exchange.risks()))
