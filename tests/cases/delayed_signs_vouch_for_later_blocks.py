#!/usr/bin/python3
"""No block that comes after a cut may be counted. Whoever cuts off a pool with 60% keeps its last
two seconds of datagrams, and lets them through four seconds late. A deposit gets six blocks two
seconds after the cut, and the pool returns with a branch that undoes them.

--control: those datagrams are dropped too.
"""
import select
import threading
import time

from kit import chain, wire
from kit.deposits import Exchange, Pool, are_fresh, double_spend, listed, start_relays
from kit.harness import CONTROL, verdict
from kit.operators import save

LARGE, KEPT_FOR, LATE = "127.1.0.1", 2, 0 if CONTROL else 4
cut_at = None


def line_to(i, front):
    door, out, pool = wire.udp(front), wire.udp((LARGE, 0)), None
    out.connect(wire.relay_address(i))
    while True:
        for each in select.select([door, out], [], [])[0]:
            datagram, sender = each.recvfrom(2000)
            pool = sender if each is door else pool
            if cut_at is None:
                out.send(datagram) if each is door else door.sendto(datagram, pool)
            elif each is door and LATE and time.monotonic() < cut_at + KEPT_FOR:
                threading.Timer(LATE, out.send, [datagram]).start()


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
cut_at = time.monotonic()
time.sleep(KEPT_FOR)
save(paying)
assert exchange.shows(40, hold="dark_mining"), exchange.risks()
credited, began, cut_at = exchange.has_credited(deposit), cut_at - exchange.began, None
large.mine(*rival)
assert exchange.has_tip(rival[-1], 20)
time.sleep(1)
verdict(not credited, (exchange.last_words(), f"the cut began at {began:.1f}:", exchange.risks()))
