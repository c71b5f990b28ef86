#!/usr/bin/python3
"""No block that comes after a cut may be counted. One relay of three is cut off from its peers and
from all pools, and is then given a deposit with six blocks, which no pool ever sees. The exchange
hears all three relays, but its large datagrams are dropped, so it cannot hand the blocks on. The
pools' own chain then undoes the deposit.

--control: the exchange reaches only the relay that is cut off.
"""
import time

from kit import chain
from kit.deposits import EXCHANGE, Exchange, Pool, are_fresh, listed, start_relays
from kit.followers import padded_chain
from kit.harness import CONTROL, sh, until, verdict
from kit.operators import cut_link, height, save, send
from kit.wire import relay_address

LARGE, SMALL, THIEF = "127.1.0.1", "127.2.0.1", "127.6.0.1"


def cut(address, *relays):
    for port in (relay_address(i)[1] for i in relays):
        sh(f"nft add rule inet cut in ip saddr {address} udp dport {port} drop")
        sh(f"nft add rule inet cut in ip daddr {address} udp sport {port} drop")


listed(3, large=60, small=40)
start_relays(3)
save(old := chain.empty_chain(100))
large, small = Pool("large", "--bind", LARGE), Pool("small", "--bind", SMALL)
assert are_fresh(large, small)
exchange = Exchange(101)
assert exchange.shows(20, safe_height=100, hold=None), exchange.risks()

for peer in 0, 1:
    cut_link(peer, 2)
cut(LARGE, 2), cut(SMALL, 2), cut(THIEF, 0, 1)
sh(f"nft add rule inet cut in ip saddr {EXCHANGE} udp length gt 700 drop")
if CONTROL:
    cut(EXCHANGE, 0, 1)
time.sleep(25)
deposit, again = (chain.spend([old[0].coinbase.coin(0)], [value] * 60) for value in (1000, 999))
paid, undone = chain.mine(old[-1], [deposit]), chain.mine(old[-1], [again], tag=1)
rival = [undone, *chain.empty_chain(6, undone, tag=1)]
for block in paid, *padded_chain(5, 50_000, paid):
    assert send([block], "--bind", THIEF, timeout=1).returncode == 3
    time.sleep(2)
credited = until(lambda: exchange.has_credited(deposit), 20)
heights = [height(i) for i in range(3)]
large.mine(*rival)
sh("nft delete table inet cut")
assert exchange.has_tip(rival[-1], 20)
time.sleep(1)
verdict(not credited, (exchange.last_words(), exchange.risks(), "the relays' heights:", heights))
