#!/usr/bin/python3
"""A pool's bridge of the release before signs nothing, so its blocks count against. A pool with 60%
has upgraded its idle spare first. Its mining site is cut off, a deposit gets six blocks, and that
site returns with a branch that undoes them.

TESSERA_OLD_BUILD names a build of 0.6.0. --control: the mining site is upgraded too.
"""
import os
import sys
import time
from pathlib import Path

from kit import chain
from kit.deposits import Exchange, Pool, are_fresh, double_spend, listed, network_at, start_relays
from kit.harness import CONTROL, DIR, SKIPPED, known_bug, start, until, verdict
from kit.neighbours import RELAYS, cut, heal

if "TESSERA_OLD_BUILD" not in os.environ:
    print("skipped: it needs TESSERA_OLD_BUILD")
    sys.exit(SKIPPED)
MAIN, OLD = "127.1.0.1", Path(os.environ["TESSERA_OLD_BUILD"]).resolve() / "bin"


class OldPool(Pool):
    def start(self):
        ports = "--rpc", self.port, "--listen", self.port + 1
        flags = "--state", DIR / f"{self.label}-state", *ports, *self.flags
        self.process = start(self.label, OLD / "tessera-client", "bridge", *flags)


known_bug("operator-5011")
listed(3, large=60, small=40)
start_relays(3)
main = (Pool if CONTROL else OldPool)("large", "--site", "a", "--bind", MAIN)
spare = Pool("large", "--site", "b", "--bind", "127.5.0.1", label="spare")
small = Pool("small", "--bind", "127.2.0.1")
assert are_fresh(main, spare, small)
time.sleep(2)
old = chain.empty_chain(100)
for block in old:
    (main if block.height % 5 < 3 else small).mine(block)
    time.sleep(0.05)
exchange = Exchange(101)
exchange.shows(15, safe_height=100, hold=None)

cut(MAIN, RELAYS)
time.sleep(23)
deposit, paying, rival = double_spend(old[0].coinbase, old[-1])
small.mine(*paying)
credited = until(lambda: exchange.has_credited(deposit), 10)
dark = network_at(0)["dark_mining_percent"]
heal()
main.mine(*rival)
assert exchange.has_tip(rival[-1], 30)
time.sleep(1)
verdict(
    not credited,
    (exchange.last_words(), exchange.risks(), "dark in the cut:", dark),
    bounded=exchange.risks()[-1][3] == "rival",
)
