#!/usr/bin/python3
"""Damage to the coin database must be found or be harmless: the relay must still reject a double
spend.

One bit flips near the start of a table that relay 0 is writing for its coin database
(`coindb-incoming`). The table has the spending of a coin. The next block spends that coin again.
Relay 1 rejects it; relay 0 must too.

--control: no bit flips.
"""
import threading
import time

from kit import chain
from kit.harness import (
    CONTROL,
    DIR,
    ROSTER,
    events,
    init,
    ready,
    relay,
    sha2,
    start,
    submit,
    until,
    verdict,
)
from kit.meters import coinbase_block, like_tessera, submit_all
from kit.stores import flip, height, scrub, status

COINS, INCOMING, flipped = (
    chain.outputs([1000]) * 48_000,
    DIR / "net/relay-0/data/coindb-incoming",
    threading.Event(),
)


def grow(count):
    """Blocks with enough coins that the database is written."""
    for _ in range(count):
        main.append(coinbase_block(main[-1], COINS, 48_000))
    submit_all(main[-count:])
    time.sleep(2)


def damage():
    while not flipped.is_set():
        try:
            if INCOMING.stat().st_size > 4096:
                flip(INCOMING, 1000)
                flipped.set()
        except FileNotFoundError:
            time.sleep(0.001)


init()
like_tessera()
ROSTER.write_text(
    ROSTER.read_text().replace("max_block_weight = 0", "max_block_weight = 0\nmaturity = 1")
)
relay(0)
relay(1)
assert ready()
start("follow", "tessera-client", "follow", "--roster", ROSTER)
main = [chain.GENESIS]
grow(10)
coin = sha2(main[1].raw[81:]), 0, 1000
main.append(chain.mine(main[-1], [chain.spend([coin], [900])]))
submit_all(main[-1:])
passes = scrub(0)[
    "passes"
]  # On a real chain the scrub comes by every three days; here, after 10 s.
assert until(lambda: scrub(0)["passes"] > passes, 30)
if not CONTROL:
    threading.Thread(target=damage, daemon=True).start()
grow(8)
assert CONTROL or flipped.is_set()

double_spend = chain.mine(main[-1], [chain.spend([coin], [800])])
answers = [submit(double_spend.raw, "--relay", i) for i in range(2)]
served = double_spend.hash in [event["hash"] for event in events("follow", "tip")]
verdict(
    not served and height(0) == main[-1].height,
    (
        f"the heights are {height(0)} and {height(1)}; the double spend became a client's tip:"
        f" {served}; the scrub: {scrub(0)}; relay 0: {answers[0].stderr[-70:]!r}; relay 1:"
        f" {answers[1].stderr[-70:]!r}; restarts: {status(0)['restarts']}"
    ),
)
