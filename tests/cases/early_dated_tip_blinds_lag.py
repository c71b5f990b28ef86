#!/usr/bin/python3
"""P8: a client is not `fresh` 6 s after its relay lacks a block that most of its peers hold.

Relay 0 is cut off for a moment, and misses three blocks, of which the last is dated 30 minutes
ahead, which is valid. It catches up, and eight ordinary blocks follow. Then its peers get five
blocks of which it hears only by their heartbeats. --control: no block is dated ahead.
"""
import re
import time

from kit import chain
from kit.harness import CONTROL, ROSTER, init, ready, relay, sh, start, state, until, verdict
from kit.operators import cut_link, headline, send
from kit.stores import height


def grow(count, ahead=0):
    for n in range(count):
        time.sleep(1)
        date = int(time.time()) + 1 + ahead * (n == count - 1)
        main.append(chain.restamp(chain.mine(main[-1]), date, 0x207FFFFF))
        send(main[-1:], "--relay", 1, timeout=1)


def grow_while_cut(count, ahead=0):
    cut_link(0, 1)
    cut_link(0, 2)
    grow(count, ahead)


init(3)
for i in range(3):
    relay(i)
assert ready(relays=3)
mesh = re.findall(r'mesh_addresses = \["[\d.]+:(\d+)', ROSTER.read_text())
ports = re.findall(r'(?m)^addresses = \["[\d.]+:(\d+)', ROSTER.read_text())
sh("nft 'add table inet t; add chain inet t in { type filter hook input priority 0; }'")
sh(f"nft add rule inet t in ip saddr 127.0.9.1 udp dport '{{ {ports[1]}, {ports[2]} }}' drop")
main = [chain.GENESIS]
grow(1)
start(
    "client", "tessera-client", "follow", "--roster", ROSTER, "--bind", "127.0.9.1", "--relays-only"
)
grow_while_cut(3, 0 if CONTROL else 1800)
# The answers about headers (types 0x23, 0x25 and 0x5f) are lost, at first for a second only.
LOSE = (
    "nft 'add table inet h; add chain inet h in { type filter hook input priority 0; };"
    f" add rule inet h in udp dport {mesh[0]} @th,72,8 {{ 0x23, 0x25, 0x5f }} drop'"
)
sh(f"{LOSE}; nft delete table inet cut; sleep 1; nft delete table inet h")
assert until(lambda: height(0) == 4, 10)
grow(8)
assert until(lambda: height(0) == 12 and state("client") == "fresh", 10)
grow_while_cut(5)
sh(f"{LOSE}; nft delete table inet cut")
time.sleep(12)
assert (height(0), height(1), height(2)) == (12, 17, 17)
verdict(
    state("client") != "fresh",
    f"12 s on, the client is {state('client')} at 12 of 17; {headline(0)}",
)
