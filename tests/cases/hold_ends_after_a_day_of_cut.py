#!/usr/bin/python3
"""No block that comes after a cut is counted. A pool with 60% is cut off, and a deposit with six
blocks is rightly held. Time then passes, which is played by restarting the relays and clients with
their clocks 25 hours ahead. The pool is still cut off, so the deposit must stay held.

--control: 23 hours pass.
"""
import shutil
import time

from kit import chain
from kit.deposits import Exchange, Pool, are_fresh, double_spend, listed, network_at, start_relays
from kit.harness import CONTROL, until, verdict
from kit.neighbours import RELAYS, cut, heal
from kit.operators import save

LARGE = "127.1.0.1"
LATER = shutil.which("faketime"), "--exclude-monotonic", "-f", "+23h" if CONTROL else "+25h"
listed(3, large=60, small=40)
relays = start_relays(3)
save(old := chain.empty_chain(100))
large, small = Pool("large", "--bind", LARGE), Pool("small", "--bind", "127.2.0.1")
assert are_fresh(large, small)
exchange = Exchange(101)
assert exchange.shows(20, safe_height=100, hold=None), exchange.risks()

cut(LARGE, RELAYS)
deposit, paying, rival = double_spend(old[0].coinbase, old[-1])
small.mine(*paying)
assert exchange.shows(40, safe_height=100, hold="dark_mining"), exchange.risks()
time.sleep(3)

exchange.runs[-1].end()
for each in *relays, small.process, large.process:
    each.terminate()
    each.wait()
start_relays(3, before=LATER)
for pool in large, small:
    pool.more = {"before": LATER}
    pool.start()
exchange.start(before=LATER)
assert exchange.has_tip(paying[-1], 20)
credited = until(lambda: exchange.has_credited(deposit), 35)
seen = {name: value for name, value in network_at(0).items() if name.startswith("dark")}
heal()
large.mine(*rival)
assert exchange.has_tip(rival[-1], 20)
time.sleep(1)
verdict(not credited, (exchange.last_words(), exchange.risks(), seen))
