#!/usr/bin/python3
"""If one of a pool's sites has closed, "remove the pool and add it again" ends the hold. One relay
of three is down meanwhile. All miners then stay on the tip, and the relays are restarted in turn.
New blocks must go on becoming safe.

--control: all three relays run while the pool is removed.
"""
import time

from kit import chain
from kit.deposits import Exchange, Pool, are_fresh, listed, network_at, start_relays
from kit.harness import CONTROL, ROSTER, known_bug, ready, relay, verdict
from kit.operators import edit, reload, stop

known_bug("operator-5009")
listed(3, "large", "small")
key = ROSTER.read_text().split('"large"')[1].split('"')[1]
relays = start_relays(3)
closing = Pool("large", "--site", "old", "--bind", "127.5.0.1", label="closing")
large = Pool("large", "--site", "new", "--bind", "127.1.0.1")
small = Pool("small", "--bind", "127.2.0.1")
assert are_fresh(closing, large, small)
blocks = chain.empty_chain(112)
for block in blocks[:100]:
    (closing, closing, large, small, small)[block.height % 5].mine(block)
exchange = Exchange(101)
assert exchange.shows(20, safe_height=100, hold=None), exchange.risks()

stop(closing.process)
if not CONTROL:
    stop(relays[2])
for step in ("remove", "--pool", "large"), ("add-pool", "--pool", "large", "--key", key):
    edit(ROSTER, *step)
    for i in range(3 if CONTROL else 2):
        reload(i)
if not CONTROL:
    relays[2] = relay(2)
assert ready(30, 3)
small.mine(*blocks[100:106])
assert exchange.shows(30, safe_height=106, hold=None), exchange.risks()

for i in range(2):
    stop(relays[i])
    relay(i)
    assert ready(30, 3)
time.sleep(2)
small.mine(*blocks[106:])
good = exchange.shows(35, safe_height=112, hold=None)
dark = [network_at(i)["dark_mining_percent"] for i in range(3)]
verdict(good, (exchange.risks()[-2:], dark), bounded=exchange.risks()[-1][3] == "dark_mining")
