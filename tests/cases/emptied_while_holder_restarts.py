#!/usr/bin/python3
"""An emptied relay gets back all that it is to retain, also if the peer that has it is restarting.

Relays 0 and 1 retain 100,000 blocks, and relay 2 only 100. The roster names a snapshot. Relay 1 is
down for the first 5 s of relay 0's start. --control keeps it up.
"""
import shutil
import time

from kit import chain
from kit.harness import CONTROL, ready, relay, verdict
from kit.meters import submit_all
from kit.operators import add_setting, command, height, home, lowest_block, network, soon, stop

network(3)
for i, retained in enumerate((100_000, 100_000, 100)):
    add_setting(i, f"retain_blocks = {retained}")
relays = [relay(i) for i in range(3)]
assert ready(20, 3)
blocks = chain.empty_chain(450)
submit_all(blocks)
assert soon(lambda: all(height(i) == 450 for i in range(3)) and lowest_block(2) > 1, 20)
for i in range(3):
    assert command(i, "snapshot", "--update-roster", "--block", blocks[359].hash).returncode == 0

stop(relays[0])
shutil.rmtree(home(0) / "data")
if not CONTROL:
    stop(relays[1])
relay(0)
time.sleep(5)
if not CONTROL:
    relay(1)
assert ready(30, 3) and soon(lambda: height(0) == 450, 20)
verdict(lowest_block(0) == 1, f"the relays keep blocks from {[lowest_block(i) for i in range(3)]}")
