#!/usr/bin/python3
"""The old blocks that an emptied relay fetches must not count as newly mined at its peers, where
they would dilute the pools' shares.

Old races have losers, which the relay fetches only once it has resynced. --control: it restarts
with its data.
"""
import shutil
import time

from kit import chain
from kit.harness import CONTROL, ready, relay, verdict
from kit.operators import command, home, network, save, stop

KEPT_OF_AN_HOUR = 3


def old_ones_in_log():
    time.sleep(5)  # The relays' news go round.
    return sum(command(0, "block", each.hash).returncode == 0 for each in losers[:400:5])


network(3)
relays = [relay(i) for i in range(3)]
assert ready(20, 3)
blocks = chain.empty_chain(4000)
losers = [chain.mine(parent, tag=9) for parent in blocks[::4]]
for at in range(0, len(blocks), 40):
    save(blocks[at : at + 40] + losers[at // 4 : at // 4 + 10], timeout=30)
assert old_ones_in_log() <= KEPT_OF_AN_HOUR
stop(relays[2])
if not CONTROL:
    shutil.rmtree(home(2) / "data")
relay(2)
assert ready(120, 3)
count = old_ones_in_log()
verdict(count <= KEPT_OF_AN_HOUR, f"relay 0 takes {count} of 80 old blocks for recent ones")
