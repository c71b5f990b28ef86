#!/usr/bin/python3
"""A pool with a hidden address that has the relays' tip, and paths to all of them, must be `fresh`
within 6 s.

The `tessera` preset. It starts from a checkpoint, and a shorter branch that forks below that
checkpoint wins. With --control the winner has the same work per block as the loser, so it is the
longer one.
"""
import time

from kit.harness import CONTROL, DIR, events, ready, relay, state, until, verdict
from kit.preset_chain import PLANNED, T0, follow, give, grow, init_preset, mine, rivals, tip

base, slow, quick = rivals()
loser = [slow] + grow(slow, 200)
winner = [mine(base[-1], at=T0 + PLANNED, tag=1) if CONTROL else quick]
while winner[-1].work <= loser[-1].work:
    winner.append(mine(winner[-1], tag=1))
init_preset(3)
for i in range(3):
    relay(i)
assert ready(10, 3) and give(base + loser).returncode == 0
time.sleep(1.5)
follow("plain")
follow(
    "pool",
    "--key",
    DIR / "net/pool.key",
    "--bind",
    "127.0.2.1",
    "--hidden-bind",
    "127.0.3.1",
    "--state",
    DIR / "state",
)
time.sleep(12)
assert state("pool") == "fresh"
assert give(winner, "--relays-only").returncode == 0 and until(
    lambda: tip("pool") == winner[-1].hash, 10
)
time.sleep(15)
verdict(
    state("pool") == "fresh",
    (
        f"15 s after it took the tip at {winner[-1].height}, the pool says"
        f" {events('pool', 'status')[-1]}; a plain client is {state('plain')}"
    ),
)
