#!/usr/bin/python3
"""Blocks of listed pools are theirs, also when they come through a neighbour. Two pools mine all 60
blocks in a hijack, over lines that lose a fifth of what they send. All blocks arrive. Once the
hijack has ended, new blocks must become safe, and hardly any may count as unlisted.

--control: there is neither hijack nor loss. --no-loss: only the hijack.
"""
# Variant: --no-loss
import sys
import time

from kit import chain, wire
from kit.bridges import relay_height
from kit.deposits import Exchange, Pool, are_fresh, listed, network_at, start_relays
from kit.harness import CONTROL, known_bug, sh, state, until, verdict
from kit.neighbours import RELAYS, cut, heal

SERVER, HOMES = "127.3.0.1", {"large": "127.1.0.1", "small": "127.2.0.1"}
LOSS = 0 if CONTROL or "--no-loss" in sys.argv else 20
if LOSS:
    known_bug("operator-5513")
listed(3, *HOMES)
start_relays(3)
wire.follow("server", "--serve", f"{SERVER}:8405", "--bind", SERVER)
assert until(lambda: state("server") == "fresh", 15)
pools = [Pool(name, "--bind", at, "--neighbour", f"{SERVER}:8405") for name, at in HOMES.items()]
assert are_fresh(*pools)
blocks = chain.empty_chain(65)


def mine(some):
    for block in some:
        pools[block.height % 5 >= 3].mine(block)
        assert until(lambda: relay_height(0) == block.height, 20)
        time.sleep(0.3)


time.sleep(3)
mine(blocks[:2])
for at in () if CONTROL else HOMES.values():
    cut(at, RELAYS)
time.sleep(8)
sh(
    "nft 'add table ip loss; add chain ip loss in { type filter hook input priority 0; };"
    f" add rule ip loss in meta l4proto udp ip saddr {{ {', '.join(HOMES.values())} }}"
    f" numgen random mod 100 < {LOSS} drop'"
)
mine(blocks[2:60])
sh("nft delete table ip loss")
heal()
mine(blocks[60:])
exchange = Exchange(66)
is_safe = exchange.shows(15, safe_height=65, hold=None)
unlisted = [network_at(i)["unlisted_mining_percent"] for i in range(3)]
verdict(
    is_safe and max(unlisted) <= 10,
    (exchange.risks(), "unlisted:", unlisted),
    bounded=max(unlisted) <= 20,
)
