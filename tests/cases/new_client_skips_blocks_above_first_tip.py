#!/usr/bin/python3
"""Every block above a client's first tip is delivered or told as a gap, and it is not `fresh` until
then (P8).

Relay 2 of three is cut off from the others at height 700, and they go on to 1,500. A new follower
hears relay 2 first, prints its tip, and then hears the others. With --control it hears them only
12 s later. --hidden: it is a pool, and only its hidden address comes to hear them.
"""
# Variant: --hidden
import sys
import time

from kit.followers import Run, padded_chain, spans, untold
from kit.harness import CONTROL, DIR, init, ready, relay, sh, until, verdict
from kit.meters import submit_all
from kit.operators import cut_link, height
from kit.wire import relay_address

HIDDEN = "--hidden" in sys.argv

init(3)
for i in range(3):
    relay(i)
assert ready(20, 3)
best = padded_chain(1500, 10)
submit_all(best[:700])
assert until(lambda: all(height(i) == 700 for i in range(3)), 20)
time.sleep(2)  # for the checkpoint's votes
for i in range(2):
    cut_link(i, 2)
submit_all(best[700:], "--relay", 0)
time.sleep(2)

others = f"udp dport {{ {relay_address(0)[1]}, {relay_address(1)[1]} }} drop"
for name in "late", "never":
    sh(f"nft 'add table ip t; add chain ip t {name} {{ type filter hook input priority 0; }}'")
sh(f"nft 'add rule ip t late {others}'")
flags = ["--state", DIR / "state", "--bind", "127.0.0.3", "--relays-only"]
if HIDDEN:
    flags += ["--hidden-bind", "127.0.3.1", "--key", DIR / "net/pool.key"]
    sh(f"nft 'add rule ip t never ip saddr 127.0.0.3 {others}'")
run = Run(*flags)
assert until(lambda: run.of("tip"), 8)
time.sleep(12 if CONTROL else 0)
sh("nft flush chain ip t late")
assert until(lambda: run.at(best[-1]), 40)
first = run.of("tip")[0]["height"]
skipped = untold([run], best[first:])
verdict(
    first == 700 and not skipped,
    f"its first tip was {first}; it says `fresh`, with no block and no gap for {spans(skipped)}",
)
