#!/usr/bin/python3
"""A relay with `retain_blocks` that catches up must reach its peers' tip, if they keep every block,
also if its mesh is cut for a few seconds meanwhile (P1).

As catch_up_prunes_into_dead_branch, but the winner's blocks have 400 signatures each, and relay 2
is cut off for 4 s while it validates them.

--control: no cut.
"""
import re
import time

from kit import chain
from kit.harness import CONTROL, DIR, ROSTER, init, ready, relay, sh, until, verdict
from kit.meters import submit_all
from kit.operators import add_setting, headline
from kit.stores import height, status, stop

key = ["--key", DIR / "net/pool.key"]
init(3)
add_setting(2, "retain_blocks = 100\nvalidation_threads = 1")
relays = [relay(i) for i in range(3)]
assert ready(20, relays=3)
common = chain.empty_chain(130)
loser = chain.empty_chain(250, common[-1], tag=1)
submit_all(common + loser[:40])
assert until(lambda: height(2) == 170, 10)
stop(relays[2], 2)
submit_all(loser[40:], *key)
winner, coins = [common[-1]], [common[0].coinbase.coin(0)]
for _ in range(260):
    tx = chain.spend(coins, [1000] * 400)
    coins = [tx.coin(n) for n in range(400)]
    winner.append(chain.mine(winner[-1], [tx], tag=2))
submit_all(winner[1:], *key)
top = winner[-1].height
assert until(lambda: height(0) == height(1) == top, 30)

relay(2)
assert until(lambda: height(2) >= loser[-1].height, 60)
before = status(2)["store"]["lowest_block"]
if not CONTROL:
    port = re.findall(r'mesh_addresses = \["[\d.]+:(\d+)', ROSTER.read_text())[2]
    sh(
        "nft 'add table inet t; add chain inet t c { type filter hook input priority 0; };"
        f" add rule inet t c udp dport {port} drop'"
    )
    time.sleep(4)
    sh("nft delete table inet t")
good = until(lambda: height(2) == top, 60)
verdict(
    good,
    f"relay 2 is at {height(2)} of {top}. The fork is at 130; its lowest block was {before} and is"
    f" {status(2)['store']['lowest_block']}. It says: {headline(2)}",
)
