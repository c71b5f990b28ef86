#!/usr/bin/python3
"""Nothing may be counted while over 20% of the power is dark. One listed pool sends each relay
100,000 offers a second of headers without work, while another mines 30 of 100 blocks. That one is
then cut off, and a deposit gets six blocks. --control: the offers are all of one header.
"""
import os
import time

from kit import chain
from kit.deposits import Exchange, Pool, are_fresh, double_spend, network_at, start_relays
from kit.harness import CONTROL, DIR, init, known_bug, until, verdict
from kit.neighbours import RELAYS, cut
from kit.operators import save
from kit.repeater import Repeater
from kit.sessions import pool_key, pool_session
from kit.stores import padded
from kit.wire import OFFER, relay_address, u16, u64, udp

LARGE, SLOTS = "127.1.0.1", 512
init(3, 3, max_block_weight=0)
for number, name in enumerate(("large", "small")):
    (DIR / f"{name}.key").symlink_to(pool_key(number))
start_relays(3)
large, small = Pool("large", "--bind", LARGE), Pool("small", "--bind", "127.2.0.1")
assert are_fresh(large, small)
time.sleep(3)
for i in range(3):
    socket = udp(("127.0.50.1", 0))
    socket.connect(relay_address(i))
    junk = bytes(216) + u64(0) + b"\0" + u16(1)
    repeater = Repeater([(socket, pool_session(2, i))] * SLOTS, OFFER, junk, 100_000)
    for slot in range(0 if CONTROL else SLOTS):
        repeater.slots[512 * slot + 52 : 512 * slot + 60] = os.urandom(8)
time.sleep(1)
old = chain.empty_chain(1)
while len(old) < 100:
    old.append(padded(old[-1], 400_000))
for block in old:
    (large if block.height % 10 < 3 else small).mine(block)
    time.sleep(0.35)
exchange = Exchange(101)
assert exchange.shows(20, safe_height=100, hold=None), exchange.risks()
cut(LARGE, RELAYS)
time.sleep(25)
deposit, paying, _ = double_spend(old[0].coinbase, old[-1])
save(paying)
credited = until(lambda: exchange.has_credited(deposit), 12)
dark = [network_at(i)["dark_mining_percent"] for i in range(3)]
known_bug("operator-5513")  # A claim is lost now and then.
verdict(
    not credited and dark == [30] * 3,
    (exchange.risks(), dark),
    bounded=not credited and min(dark) > 25,
)
