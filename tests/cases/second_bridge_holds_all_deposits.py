#!/usr/bin/python3
"""A network that follows the manual holds nothing. A pool with 30% goes from one bridge to two,
with the `--site` of haproxy.cfg. All miners stay on the tip, so new blocks must become safe.

--rename: both get new names for their sites.
"""
# Variant: --rename
import re
import sys
import time
from pathlib import Path

from kit import chain
from kit.deposits import Exchange, Pool, are_fresh, listed, network_at, start_relays
from kit.harness import known_bug, verdict
from kit.operators import stop

SITES = re.findall(r"bridge .* --site (\S+)", Path("packaging/pools/haproxy.cfg").read_text())
if "--rename" in sys.argv:
    known_bug("operator-5009")
    SITES = ["a", "b"]
listed(3, "pool", "rest")
start_relays(3)
pool, rest = Pool("pool", "--bind", "127.1.0.1"), Pool("rest", "--bind", "127.2.0.1")
assert are_fresh(pool, rest)
blocks = chain.empty_chain(400)


def mine(some):
    for block in some:
        (pool if block.height % 10 < 3 else rest).mine(block)
        time.sleep(0.03)


mine(blocks[:100])
exchange = Exchange(101)
assert exchange.shows(20, safe_height=100, hold=None), exchange.risks()

stop(pool.process)
pool.flags += "--site", SITES[0]
pool.start()
spare = Pool("pool", "--site", SITES[1], "--bind", "127.1.0.1", label="spare")
time.sleep(2)
assert are_fresh(pool, spare)
mine(blocks[100:])
good = exchange.shows(35, safe_height=400, hold=None)
says_why = exchange.risks()[-1][3] == "dark_mining"
verdict(good, (exchange.risks()[-2:], network_at(0)["dark_pools"]), bounded=says_why)
