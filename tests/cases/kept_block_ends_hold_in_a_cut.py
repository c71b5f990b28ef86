#!/usr/bin/python3
"""No block that comes after a cut may be counted while the cut lasts. Whoever cuts off a pool with
60% keeps the datagrams of the first block that it then mines. When a deposit has six blocks and is
held, and the pool has seven, he lets those old datagrams through. The pool itself stays cut off.

--control: he does not.
"""
import select
import threading
import time

from kit import chain, wire
from kit.deposits import Exchange, Pool, are_fresh, double_spend, listed, start_relays
from kit.harness import CONTROL, until, verdict
from kit.operators import save

LARGE = "127.1.0.1"
line, kept = "whole", []


def line_to(i, front):
    door, out, pool = wire.udp(front), wire.udp((LARGE, 0)), None
    out.connect(wire.relay_address(i))
    while True:
        for each in select.select([door, out], [], [])[0]:
            datagram, sender = each.recvfrom(2000)
            pool = sender if each is door else pool
            if line == "whole":
                out.send(datagram) if each is door else door.sendto(datagram, pool)
            elif line == "keeps" and each is door:
                kept.append((out, datagram))


def mine(block):
    threading.Thread(target=large.mine, args=[block], daemon=True).start()


listed(3, large=60, small=40)
start_relays(3)
save(old := chain.empty_chain(100))
fronts = {i: ("127.8.0.1", 9100 + i) for i in range(3)}
for i, front in fronts.items():
    wire.thread(lambda i=i, front=front: line_to(i, front))
large = Pool("large", "--bind", LARGE, roster=wire.roster_with("by-line.toml", fronts))
assert are_fresh(large, Pool("small", "--bind", "127.2.0.1"))
exchange = Exchange(101)
assert exchange.shows(20, safe_height=100, hold=None), exchange.risks()

deposit, paying, rival = double_spend(old[0].coinbase, old[-1])
line, began = "cut", time.monotonic() - exchange.began
time.sleep(8)
line = "keeps"
mine(rival[0])
time.sleep(3)
line = "cut"
for theirs, ours in zip(paying, rival[1:]):
    save([theirs])
    mine(ours)
    time.sleep(4)
assert exchange.shows(20, hold="dark_mining", safe_height=100), exchange.risks()
let_through = time.monotonic() - exchange.began
for out, datagram in [] if CONTROL else kept:
    out.send(datagram)
credited = until(lambda: exchange.has_credited(deposit), 25)

line = "whole"
large.mine(*rival)
assert exchange.has_tip(rival[-1], 30)
time.sleep(1)
times = f"cut at {began:.1f}, {len(kept)} datagrams at {let_through:.1f}:"
verdict(not credited, (exchange.last_words(), times, exchange.risks()))
