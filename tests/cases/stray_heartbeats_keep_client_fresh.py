#!/usr/bin/python3
"""P8: a client is not `fresh` 6 s after most of its only relay's peers have a block that it lacks.

Of three relays it reaches only relay 0, and the other two get a new block every second. LOSS has
the percentages of their datagrams that do not reach relay 0. --both-ways: nor do its own reach
them. --control: nothing is lost, and the client must stay `fresh`.
"""
# Variant: LOSS=99,99 --both-ways
# Variant: LOSS=80,90 --both-ways
import os
import sys
import threading
import time

from kit.bridges import ports, save
from kit.followers import Run, padded_chain
from kit.harness import CONTROL, sh, until, verdict
from kit.neighbours import relays

CLIENT, POOL = "127.9.0.2", "127.7.0.2"
relays(3)
first, *blocks = padded_chain(16, 200_000)
assert save([first]).returncode == 0
served, mesh = ports("addresses"), ports("mesh_addresses")
rules = [f"ip saddr {CLIENT} udp dport {served[i]}" for i in (1, 2)]
rules.append(f"ip saddr {POOL} udp dport {served[0]}")
sh("nft 'add table inet lossy; add chain inet lossy in { type filter hook input priority 0; }'")


def drop(rules):
    for rule in rules:
        sh(f"nft 'add rule inet lossy in {rule} drop'")


drop(rules)
client = Run("--relays-only", "--bind", CLIENT)
assert until(lambda: client.at(first), 15)
for peer, loss in zip((1, 2), [] if CONTROL else os.environ.get("LOSS", "80,97").split(",")):
    ways = [(peer, 0), (0, peer)] if "--both-ways" in sys.argv else [(peer, 0)]
    some = f"numgen random mod 100 < {loss}"
    drop(f"udp sport {mesh[a]} udp dport {mesh[b]} {some}" for a, b in ways)
saved = {}


def mine():
    time.sleep(3)  # The relays have got used to the loss.
    for block in blocks:
        due = time.monotonic() + 1
        if save([block], "--bind", POOL).returncode == 0:
            saved[block.hash] = time.monotonic()
        time.sleep(max(0, due - time.monotonic()))


(miner := threading.Thread(target=mine)).start()
longest = longest_fresh = 0
while miner.is_alive():
    now, had = time.monotonic(), dict(saved)
    got = {line["hash"] for line in client.of("block")}
    age = max((now - at for block, at in had.items() if block not in got), default=0)
    longest = max(longest, age)
    longest_fresh = max(longest_fresh, age if client.state() == "fresh" else 0)
    time.sleep(0.05)
assert len(saved) == len(blocks)
verdict(
    longest_fresh <= 6 and not (CONTROL and len(client.of("status")) > 1),
    f"it lacked a block for up to {longest:.1f} s, and for {longest_fresh:.1f} s while fresh",
)
