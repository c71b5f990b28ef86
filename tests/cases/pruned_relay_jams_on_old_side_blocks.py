#!/usr/bin/python3
"""A relay with `retain_blocks` must go on taking new blocks after a plain restart, whatever old
side blocks a peer still keeps.

Relay 0 has `retain_blocks = 100`; relays 1 and 2 keep everything, which is the default. The
chain has had 120 races, whose losers have 1.5 MB each (four days' worth, at one race in a
hundred blocks). Relay 0 prunes them, and is stopped and started once. Then five new blocks of
1.5 MB are mined. Each must be at relay 0 in 2 s, and it must hold nothing back.

--control: relay 0 is not restarted.
"""
import json
import os
import time

from kit import chain
from kit.harness import CONTROL, init, ready, relay, run, settings, until, verdict
from kit.meters import coinbase_block, like_tessera, submit_all


RACES = int(os.environ.get("RACES", 120))
PADDING = chain.u64(0) + chain.sized(b"\x6a" + bytes(1_500_000))


def status(i):
    return json.loads(
        run("tessera-relay", "status", "--json", "--config", settings(i)).stdout or "{}"
    )


def height(i):
    return status(i).get("tip", {}).get("height", -1)


def full(parent, tag):
    return coinbase_block(parent, PADDING, 1, tag)


init(3)
like_tessera()
settings(0).write_text(settings(0).read_text() + "retain_blocks = 100\n")
relays = [relay(i) for i in range(3)]
assert ready(relays=3)
tip = chain.GENESIS
for _ in range(RACES):
    loser, tip = full(tip, 1), chain.mine(tip)
    submit_all([tip, loser])
while status(0)["store"]["lowest_block"] <= RACES + 1:
    more = chain.empty_chain(50, tip)
    tip = more[-1]
    submit_all(more)
assert until(lambda: all(height(i) == tip.height for i in range(3)), 10)

if not CONTROL:
    relays[0].terminate()
    relays[0].wait()
    relay(0)
assert ready(relays=3)
time.sleep(8)

late = 0
for _ in range(5):
    tip = full(tip, 0)
    submit_all([tip])
    late += not until(lambda: height(0) == tip.height, 2.5)
caught_up = until(lambda: height(0) == tip.height, 20)
now = status(0)
verdict(
    not late and not now["held_back_because"],
    (
        f"{late} of 5 saved blocks were not at relay 0 in time. At the end it is at height"
        f" {now['tip']['height']} of {tip.height}, with {now['quarantined_blocks']} blocks in"
        f" quarantine and {now['events']['slow'].get('pushed_out', 0)} pushed out; held back:"
        f" {now['held_back_because']!r}; behind: {now['behind_because']!r}"
    ),
)
