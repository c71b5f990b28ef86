#!/usr/bin/python3
"""P2: a new client gets every block that is new after it has a tip, also a loser that forks within
100 blocks of the tip.

The `tessera` preset. A client starts at height 2,110, from a checkpoint. A shorter branch with more
work wins, at 2,040. Then a block comes that forks 70 below that tip. With --control it forks 20
below. An older client gets it either way. With --late the client starts after that branch has won.
"""
# Variant: --late
import sys

from kit.harness import CONTROL, events, ready, relay, state, until, verdict
from kit.preset_chain import follow, give, grow, init_preset, mine, rivals, tip

base, slow, quick = rivals()
light, heavy = [slow] + grow(slow, 95), [quick] + grow(quick, 25, tag=1)
init_preset()
relay(0)
relay(1)
assert ready()
assert give(base).returncode == 0
follow("old", "--block-events")
assert until(lambda: tip("old") == base[-1].hash, 10) and give(light).returncode == 0
until(lambda: False, 2)
LATE = "--late" in sys.argv
if LATE:
    assert give(heavy).returncode == 0
    until(lambda: False, 2)
follow("new", "--block-events")
if not LATE:
    assert until(lambda: tip("new") == light[-1].hash, 10) and give(heavy).returncode == 0
assert until(lambda: tip("new") == heavy[-1].hash, 10)
side = mine((base + heavy)[-21 if CONTROL else -71], tag=2)
assert give([side]).returncode == 0


def has(label):
    return any(line["hash"] == side.hash for line in events(label, "block"))


assert until(lambda: has("old"), 5)
verdict(until(lambda: has("new"), 15), f"the new client has {side}: {has('new')}; {state('new')}")
