#!/usr/bin/python3
"""No block that comes after a cut may be counted on a chain that the pool which was cut off then
undoes. A pool with 60% mines 30 blocks of 1 MB in a cut, and a deposit gets 20. When the cut ends,
its bridge begins at once to upload them, by a line of 10 Mbit/s.

--control: the line has 100 Mbit/s.
"""
import re
import socket
import time

from kit import chain
from kit.deposits import Exchange, Pool, double_spend, listed, start_relays
from kit.harness import CONTROL, DIR, ROSTER, move_relays_to, other_host, output, settings, sh
from kit.harness import start, until, verdict
from kit.neighbours import padded
from kit.operators import save
from kit.peer_node import PeerNode
from kit.tcp import block_udp, open_udp

LARGE = "10.9.1.2"
listed(3, large=60, small=40)
move_relays_to("10.8.0.1", "10.8.0.2", "10.8.0.3")
for i in range(3):
    settings(i).write_text(re.sub(r"(?m)^(mesh_)?listen = .*\n", "", settings(i).read_text()))
start_relays(3)
save(old := chain.empty_chain(100))
there = other_host(1)
shaper = f"tbf rate {100 if CONTROL else 10}mbit burst 64kb latency 100ms"
for words in "ip link set dev eth0 gso_max_segs 1", f"tc qdisc add dev eth0 root {shaper}":
    sh(f"{' '.join(there)} {words}")
flags = "--key", DIR / "large.key", "--state", DIR / "large", "--listen", f"{LARGE}:8403"
start("large", "tessera-client", "bridge", "--roster", ROSTER, *flags, before=there)
Pool("small")
assert until(lambda: "status: fresh" in output("large"), 15)
node = PeerNode()
for block in old:
    node.take(block.raw)
node.greet(socket.create_connection((LARGE, 8403)))
exchange = Exchange(101, bind=False)
assert exchange.shows(20, safe_height=100, hold=None), exchange.risks()

block_udp(LARGE)
deposit, paying, rival = double_spend(old[0].coinbase, old[-1], 20, 1)
rival += chain.run_of(29, rival[0], lambda last: padded(last, 990_000, 1))
save(paying)
for block in rival:
    node.take(block.raw)
assert exchange.shows(30, hold="dark_mining", safe_height=100), exchange.risks()
open_udp()
assert exchange.has_tip(rival[-1], 60)
time.sleep(1)
verdict(not exchange.has_credited(deposit), (exchange.last_words(), exchange.risks()))
