#!/usr/bin/python3
"""A running client must get the loser of a race in 5 s, also after a much shorter branch has won.

The `tessera` preset. The tip goes from 3,415 to 2,365. With --control it goes from 2,415 to
2,115.
"""
import time

from kit.harness import CONTROL, output, ready, relay, state, until, verdict
from kit.preset_chain import follow, give, grow, init_preset, mine, rivals, tip

base, slow, quick = rivals()
loser = [slow] + grow(slow, 400 if CONTROL else 1400)
winner = [quick]
while winner[-1].work <= loser[-1].work:
    winner.append(mine(winner[-1], tag=1))
init_preset()
relay(0)
relay(1)
assert ready()
assert give(base).returncode == 0
follow("client", "--block-events")
assert until(lambda: state("client") == "fresh", 10)
for blocks in (loser, winner):
    assert give(blocks).returncode == 0 and until(lambda: tip("client") == blocks[-1].hash, 15)
time.sleep(2)
missed, parent = [], winner[-1]
for _ in range(2):
    parent, rival = mine(parent), mine(parent, tag=7)
    assert (
        give([parent]).returncode == 0
        and until(lambda: tip("client") == parent.hash, 5)
        and give([rival]).returncode == 0
    )
    if not until(lambda: rival.hash in output("client"), 8):
        missed.append(rival.height)
verdict(
    not missed,
    f"the client is {state('client')}, and did not get the saved race losers at {missed}",
)
