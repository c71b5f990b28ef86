#!/usr/bin/python3
"""A relay that keeps every block must not give them up while its peers can continue its chain.

Relay 0 keeps everything; relays 1 and 2 prune. Relay 0 is stopped 70 blocks into a branch that
then loses. The peers still keep the fork and all of the winner, which takes relay 0 some seconds
to fetch. The roster names a snapshot. --control leaves the snapshot out.
"""
import itertools
import re
import shutil
import time

from kit import chain
from kit.harness import CONTROL, DIR, ready, relay, settings, verdict
from kit.meters import submit_all
from kit.operators import add_setting, command, height, lowest_block, network, own, soon, stop
from kit.stores import padded

network(3)
for i in range(3):
    settings(i).write_text(re.sub(r"uplink_mbit.*\n", "", settings(i).read_text()))
    add_setting(i, "uplink_mbit = 200" + ("\nretain_blocks = 200" if i else ""))
relays = [relay(i) for i in range(3)]
assert ready(20, relays=3)
common = chain.empty_chain(230)
loser = chain.empty_chain(70, common[-1], tag=1)
# A relay chooses its next base at its tip: at first, and again 200 blocks later. So no run of
# blocks may carry the peers far past either.
for first, end in itertools.pairwise([0, 1, 2, 3, *range(200, 231, 2)]):
    submit_all(common[first:end])
    assert soon(lambda: height(1) == height(2) == end, 20)
submit_all(loser)
assert soon(lambda: height(0) == loser[-1].height, 20)
stop(relays[0])

winner = chain.run_of(75, common[-1], lambda last: padded(last, 900_000, 2))
snapshot_block = winner[-1]
winner += chain.empty_chain(425 - snapshot_block.height, snapshot_block)
submit_all(winner, "--key", DIR / "net/pool.key")
while not soon(lambda: all(lowest_block(i) > 190 for i in (1, 2)), 1) and winner[-1].height < 450:
    winner.append(chain.mine(winner[-1]))
    submit_all(winner[-1:])
assert all(190 < lowest_block(i) <= 230 for i in (1, 2)), (lowest_block(1), lowest_block(2))
if not CONTROL:
    assert command(1, "snapshot", "--update-roster", "--block", snapshot_block.hash).returncode == 0
    shutil.copy(own(1), own(0))

relay(0)
assert soon(lambda: height(0) == winner[-1].height, 60)
time.sleep(3)
verdict(lowest_block(0) == 1, f"the relays keep blocks from {[lowest_block(i) for i in range(3)]}")
