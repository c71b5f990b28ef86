#!/usr/bin/python3
"""An upgrade by the manual holds nothing once it is over. The relays come first, and two listed
pools mine 80 blocks through bridges of 0.6.0 meanwhile. When those are upgraded too, new blocks
must become safe, and hardly any may count as unlisted.

TESSERA_OLD_BUILD names a build of 0.6.0. --control: the bridges are upgraded before those blocks.
"""
import os
import sys
import time
from pathlib import Path

from kit import chain
from kit.deposits import Exchange, Pool, are_fresh, listed, network_at
from kit.harness import BIN, CONTROL, DIR, SKIPPED, known_bug, relay, run, settings, start, until
from kit.harness import verdict
from kit.operators import stop

if "TESSERA_OLD_BUILD" not in os.environ:
    print("skipped: it needs TESSERA_OLD_BUILD")
    sys.exit(SKIPPED)
OLD = Path(os.environ["TESSERA_OLD_BUILD"]).resolve() / "bin"


class OldPool(Pool):
    def start(self, programs=OLD):
        ports = "--rpc", self.port, "--listen", self.port + 1
        flags = "--state", DIR / f"{self.label}-state", *ports, *self.flags
        self.process = start(self.label, programs / "tessera-client", "bridge", *flags)


def is_back(i, programs):
    words = programs / "tessera-relay", "status", "--config", settings(i)
    return until(lambda: run(*words).returncode == 0, 30)


def mine(some):
    for block in some:
        pools[block.height % 5 >= 3].mine(block)
        time.sleep(0.25)


def upgrade_pools():
    for pool in pools:
        stop(pool.process)
        pool.start(BIN)
    time.sleep(4)


known_bug("operator-5011")
listed(3, "large", "small")
relays = [
    start(f"relay-{i}", OLD / "tessera-relay", "run", "--config", settings(i)) for i in range(3)
]
assert all(is_back(i, OLD) for i in range(3))
pools = OldPool("large", "--bind", "127.1.0.1"), OldPool("small", "--bind", "127.2.0.1")
assert are_fresh(*pools)
time.sleep(3)
blocks = chain.empty_chain(105)
mine(blocks[:20])
time.sleep(5)
for i in range(3):
    stop(relays[i])
    relay(i)
    assert is_back(i, BIN)
upgrade_pools() if CONTROL else time.sleep(4)
mine(blocks[20:100])
if not CONTROL:
    upgrade_pools()
mine(blocks[100:])
exchange = Exchange(106)
is_safe = exchange.shows(25, safe_height=105, hold=None)
unlisted = [network_at(i)["unlisted_mining_percent"] for i in range(3)]
verdict(
    is_safe and max(unlisted) <= 10,
    (exchange.risks(), "unlisted:", unlisted),
    bounded=exchange.risks()[-1][3] == "unlisted_mining",
)
