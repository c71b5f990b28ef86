#!/usr/bin/python3
"""An upgrade keeps the pools' shares. One pool has mined 60% of 100 blocks when each relay is
restarted without `miners`, which no release up to 0.6.0 writes. That pool is then cut off, and an
exchange must count no later block.

With TESSERA_OLD_BUILD, the relays and the submitter are that build's at first.
"""
import os
from pathlib import Path

from kit import chain
from kit.deposits import Exchange, Pool, are_fresh, listed, network_at
from kit.harness import BIN, DIR, ready, relay, settings, start, until, verdict
from kit.neighbours import RELAYS, cut
from kit.operators import home, save, stop

LARGE = "127.1.0.1"
OLD = Path(os.environ.get("TESSERA_OLD_BUILD", BIN.parent)).resolve() / "bin"
listed(3, "large", "small")
relays = [
    start(f"relay-{i}", OLD / "tessera-relay", "run", "--config", settings(i)) for i in range(3)
]
assert ready(30, 3)
blocks = chain.empty_chain(106)
for block in blocks[:100]:
    key = DIR / ("large.key" if block.height % 5 < 3 else "small.key")
    save([block], "--key", key, program=OLD / "tessera-client")
for i in range(3):
    stop(relays[i])
    (home(i) / "data/miners").unlink(missing_ok=True)
for i in range(3):
    relay(i)
assert ready(30, 3)
large, small = Pool("large", "--bind", LARGE), Pool("small", "--bind", "127.2.0.1")
assert are_fresh(large, small)
exchange = Exchange(101)
assert exchange.shows(30, safe_height=100, hold=None), exchange.risks()

cut(LARGE, RELAYS)
small.mine(*blocks[100:])
until(lambda: exchange.risks()[-1][1:] != (100, 0, None), 40)
holds = exchange.shows(10, safe_height=100, hold="dark_mining")
verdict(holds and exchange.risks()[-1][2] > 50, (exchange.risks(), network_at(0)["dark_pools"]))
