#!/usr/bin/python3
"""A pool's mining power is its share of the blocks, and nothing may be counted while over 20% is
dark. Of eight listed pools, one mines 60% of the blocks and reaches the relays by --proxy. It is
cut off, a deposit gets six blocks, and it returns with a branch that undoes them.

--control: that pool has had a direct path until the cut.
"""
import time

from kit import chain
from kit.deposits import Exchange, Pool, are_fresh, double_spend, listed, network_at, start_relays
from kit.harness import CONTROL, state, until, verdict
from kit.neighbours import RELAYS, cut, uncut
from kit.operators import save
from kit.tcp import socks_server
from kit.wire import follow

LARGE, SERVER, OTHERS = "127.1.0.1", "127.3.0.1", [f"small-{i}" for i in range(7)]
listed(3, "large", *OTHERS)
start_relays(3)
follow("server", "--serve", f"{SERVER}:8405", "--serve-tcp", f"{SERVER}:8443")
assert until(lambda: state("server") == "fresh", 15)
if CONTROL:
    large = Pool("large", "--bind", LARGE, "--relays-only")
else:
    proxy = socks_server("127.0.0.1")
    way = "--proxy", "socks5://127.0.0.1:1080", "--neighbour", f"tcp://{SERVER}:8443"
    large = Pool("large", *way)
small = [Pool(name, "--bind", f"127.2.{i}.1") for i, name in enumerate(OTHERS)]
assert are_fresh(large, *small)
time.sleep(3)
old = chain.empty_chain(100)
for block in old:
    (large if block.height % 5 < 3 else small[block.height % 7]).mine(block)
    time.sleep(0.1)
exchange = Exchange(101)
assert exchange.shows(20, safe_height=100, hold=None), exchange.risks()

cut(LARGE, RELAYS) if CONTROL else proxy.kill()
time.sleep(25)
seen = network_at(0)
deposit, paying, rival = double_spend(old[0].coinbase, old[-1])
save(paying)
credited = until(lambda: exchange.has_credited(deposit), 12)
uncut(LARGE, RELAYS) if CONTROL else socks_server("127.0.0.1")
assert are_fresh(large)
large.mine(*rival)
assert exchange.has_tip(rival[-1], 20)
time.sleep(1)
verdict(not credited, (exchange.last_words(), exchange.risks(), "relay 0 in the cut:", seen))
