#!/usr/bin/python3
"""A restarted relay "gets what it has missed from its peers". A pool with a stated 60% submits only
to its node, and has an idle spare. Its mining site is cut off, which holds deposits. Two relays of
three then get a new disk, one after the other. The hold must last.

--control: the two relays are restarted with their disks.
"""
import shutil
import time

from kit import chain
from kit.deposits import Exchange, Pool, are_fresh, double_spend, listed, network_at, start_relays
from kit.harness import CONTROL, ready, relay, until, verdict
from kit.neighbours import RELAYS, cut, heal
from kit.operators import home, save, stop
from kit.peer_node import PeerNode

MAIN = "127.1.0.1"
listed(3, large=60, small=40)
relays = start_relays(3)
save(old := chain.empty_chain(100))
main = Pool("large", "--site", "main", "--bind", MAIN)
spare = Pool("large", "--site", "spare", "--bind", "127.5.0.1", label="spare")
small = Pool("small", "--bind", "127.2.0.1")
assert are_fresh(main, spare, small)
node = PeerNode()
node.connect(main.port + 1)
assert until(lambda: node.tip() == old[-1].hash, 20)
exchange = Exchange(101)
assert exchange.shows(20, safe_height=100, hold=None), exchange.risks()
time.sleep(3)

cut(MAIN, RELAYS)
deposit, paying, rival = double_spend(old[0].coinbase, old[-1])
small.mine(*paying)
assert exchange.shows(30, safe_height=100, hold="dark_mining"), exchange.risks()
for i in 1, 2:
    stop(relays[i])
    if not CONTROL:
        shutil.rmtree(home(i) / "data")
    relay(i)
    assert ready(30, 3)
credited = until(lambda: exchange.has_credited(deposit), 15)
dark = [network_at(i)["dark_mining_percent"] for i in range(3)]
for block in rival:
    node.take(block.raw)
heal()
assert exchange.has_tip(rival[-1], 30)
time.sleep(1)
verdict(not credited, (exchange.last_words(), exchange.risks(), "dark in the cut:", dark))
