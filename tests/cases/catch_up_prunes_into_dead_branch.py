#!/usr/bin/python3
"""A relay with `retain_blocks` that catches up must reach its peers' tip, if they keep every block
(B1, C6, C9).

Relays 0 and 1 keep everything. Their history has one deep reorganisation: a branch of 250 blocks
lost to a longer one. Relay 2 has `retain_blocks = 100`. It was stopped 40 blocks into the branch
that later lost, so it still keeps the fork point. It is started after the reorganisation, with
its disk intact. (SEEN=0: stopped before the fork; that fails only at times.)

--control: relay 2 has no `retain_blocks`.
"""
import os

from kit import chain
from kit.harness import CONTROL, DIR, STARTED, init, ready, relay, settings, until, verdict
from kit.meters import like_tessera, submit_all
from kit.stores import height, padded, status, stop

LOST, SEEN, SIZE = (
    int(os.environ.get(name, usual))
    for name, usual in (("LOST", 250), ("SEEN", 40), ("SIZE", 20_000))
)


def grow(parent, count, tag):
    made = [parent]
    for _ in range(count):
        made.append(padded(made[-1], SIZE, tag))
    return made[1:]


init(3)
like_tessera()
if not CONTROL:
    settings(2).write_text(settings(2).read_text() + "retain_blocks = 100\n")
relays = [relay(i) for i in range(3)]
assert ready(relays=3)
common = grow(chain.GENESIS, 50, 0)
loser = grow(common[-1], LOST, 1)
submit_all(common + loser[:SEEN])
assert until(lambda: height(2) == 50 + SEEN, 5)
stop(relays[2], 2)
key = ["--key", DIR / "net/pool.key"]
submit_all(loser[SEEN:], *key)
winner = grow(common[-1], LOST + 20, 2)
submit_all(winner, *key)
assert until(lambda: height(0) == height(1) == winner[-1].height, 10)

relay(2)
good = until(lambda: height(2) == winner[-1].height, 20)
if not good:  # Neither a new block nor a restart helps.
    submit_all(grow(winner[-1], 1, 2))
    stop(STARTED[-1], 2)
    relay(2)
    good = until(lambda: height(2) == height(0), 10)
now = status(2)
verdict(
    good,
    (
        f"relay 2 is at height {height(2)} of {height(0)}, on the lost branch:"
        f" {now['tip']['hash'] in [b.hash for b in loser]}; its lowest block is"
        f" {now['store']['lowest_block']}, and the fork is at 50. Advertising:"
        f" {now['advertising']}; held back: {now['held_back_because']!r}; behind:"
        f" {now['behind_because']!r}"
    ),
)
