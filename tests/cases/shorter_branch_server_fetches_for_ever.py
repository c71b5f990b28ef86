#!/usr/bin/python3
"""After a shorter branch with more work has won, a serving client must fetch each tip once, and
pass it down in 5 s.

The `tessera` preset, and a fork across the retargeting at 2,016. By default it is 99 deep, and
the loser's last 48 blocks and the new ones have 1.5 MB. With --small all blocks are empty and it
is 349 deep; the client behind starts after the reorganisation. With --control the winner has the
same work per block as the loser, so it is the longer one.
"""
import sys
import time

from kit.harness import CONTROL, DIR, ready, relay, start, state, until, verdict
from kit.preset_chain import (
    KNOWN,
    PLANNED,
    ROOT,
    T0,
    follow,
    give,
    grow,
    init_preset,
    mine,
    rivals,
    tip,
    without_relays,
)


# Variant: --small

control, small = CONTROL, "--small" in sys.argv
size = None if small else 1_500_000
base, slow, quick = rivals()
loser = [slow] + grow(slow, 300 if small else 50)
loser += grow(loser[-1], 48, size=size)
winner = [mine(base[-1], at=T0 + PLANNED, tag=1) if control else quick]
while winner[-1].work <= loser[-1].work:
    winner.append(mine(winner[-1], tag=1))

init_preset()
relay(0)
relay(1)
assert ready()
assert give(base).returncode == 0
follow("server", "--serve", "127.0.1.1:8405", "--state", DIR / "server")
assert until(lambda: state("server") == "fresh", 10)
for i in range(0, len(loser), 8):
    assert give(some := loser[i : i + 8]).returncode == 0 and until(
        lambda: tip("server") == some[-1].hash, 10
    )
assert give(winner).returncode == 0 and until(lambda: tip("server") == winner[-1].hash, 10)
time.sleep(2)
start(
    "behind",
    "tessera-client",
    "follow",
    "--roster",
    without_relays(),
    "--neighbour",
    "127.0.1.1:8405",
)
late, block = [], winner[-1]
for _ in range(3):
    assert give([block := mine(block, size=size)]).returncode == 0
    if not until(lambda: tip("behind") == block.hash, 6):
        late.append(block.height)


def loopback_bytes():
    return int(next(row for row in open("/proc/net/dev") if "lo:" in row).split(":")[1].split()[0])


# The client behind is owed the losing branch too, once, and within 5 s of the tips.
allowed = loopback_bytes() + 1.2 * sum(len(each.raw) for each in loser) + 2e6
time.sleep(5)
before = loopback_bytes()
time.sleep(3)
idle = (loopback_bytes() - before) * 8 / 3e6
verdict(
    not late and before < allowed and idle < 5,
    (
        f"the server is at {KNOWN[tip('server')].height}, after a branch that ended at"
        f" {loser[-1].height}; with no new block, {idle:.1f} Mbit/s flow; the client behind it is"
        f" {state('behind')} at {KNOWN.get(tip('behind'), ROOT).height} and missed the tips {late}"
    ),
)
