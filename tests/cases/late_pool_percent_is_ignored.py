#!/usr/bin/python3
"""The relays do not miss a listed pool that has never followed them, if they have its
`pool_percent`. Relays that have seen 2,880 blocks are given such a pool, with 60%. The exchange
must then hold for dark mining, and count no new block.

--control: the relays have seen 100 blocks.
"""
import time

from kit import chain
from kit.deposits import Exchange, Pool, are_fresh, double_spend, listed, network_at, start_relays
from kit.harness import CONTROL, DIR, ROSTER, until, verdict
from kit.operators import add_setting, edit, keygen, reload, save

listed(3, "small")
start_relays(3)
small = Pool("small", "--bind", "127.2.0.1")
assert are_fresh(small)
old = chain.empty_chain(100 if CONTROL else 2880)
small.mine(*old[0:1])
save(old[1:], timeout=60)
exchange = Exchange(len(old) + 1)
assert exchange.shows(20, safe_height=len(old), hold=None), exchange.risks()

edit(ROSTER, "add-pool", "--pool", "large", "--key", keygen(DIR / "large.key"))
for i in range(3):
    add_setting(i, "pool_percent = { large = 60, small = 40 }")
    answer = reload(i)
time.sleep(25)
deposit, paying, _ = double_spend(old[0].coinbase, old[-1])
save(paying)
credited = until(lambda: exchange.has_credited(deposit), 12)
seen = {name: value for name, value in network_at(0).items() if name.startswith("dark")}
verdict(not credited, (exchange.risks(), seen, answer))
