#!/usr/bin/python3
"""No block that comes after a cut may be counted. The line of a pool with 60% passes polls but no
block data. Ten seconds later a deposit gets six blocks, which that pool never receives, and its own
branch undoes them once the line is mended.

--control: the line passes nothing at all.
"""
import time

from kit import chain
from kit.deposits import Exchange, Pool, are_fresh, listed, start_relays
from kit.followers import padded_chain
from kit.harness import CONTROL, output, sh, until, verdict
from kit.operators import save

LARGE = "127.1.0.1"
listed(3, large=60, small=40)
start_relays(3)
save(old := chain.empty_chain(100))
large, small = Pool("large", "--bind", LARGE), Pool("small", "--bind", "127.2.0.1")
assert are_fresh(large, small)
exchange = Exchange(101)
assert exchange.shows(20, safe_height=100, hold=None), exchange.risks()

sh("nft 'add table ip narrow; add chain ip narrow in { type filter hook input priority 0; }'")
for end in "saddr", "daddr":
    sh(f"nft add rule ip narrow in ip {end} {LARGE} udp length gt {0 if CONTROL else 700} drop")
time.sleep(10)
deposit, again = (chain.spend([old[0].coinbase.coin(0)], [value] * 60) for value in (1000, 999))
paid, undone = chain.mine(old[-1], [deposit]), chain.mine(old[-1], [again], tag=1)
save([paid, *padded_chain(5, 50_000, paid)])
credited = until(lambda: exchange.has_credited(deposit), 20)
pool_said = output("large").splitlines()[-2:]
sh("nft delete table ip narrow")
large.mine(undone, *(rival := padded_chain(6, 50_000, undone, tag=1)))
assert exchange.has_tip(rival[-1], 20)
time.sleep(1)
verdict(not credited, (exchange.last_words(), exchange.risks(), "the pool said:", pool_said))
