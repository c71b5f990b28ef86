#!/usr/bin/python3
"""An emptied relay takes a snapshot that is `retain_blocks` deep, also while one peer lags.

Four relays retain 150. Relay 3 was down from height 400 to 900, and is stranded. Relay 0 loses its
data and is given a snapshot 150 deep, as the manual says. --control: relay 3 was never down.
"""
import shutil

from kit import chain, operators, stores
from kit.harness import CONTROL, ready, relay, verdict
from kit.operators import command, headline, height, lowest_block, own, save, soon, stop

operators.network(4)
for i in range(4):
    operators.add_setting(i, "retain_blocks = 150")
relays = [relay(i) for i in range(4)]
assert ready(20, 4)
blocks = chain.empty_chain(900)
save(blocks[:400], timeout=60)
assert soon(lambda: all(height(i) == 400 and lowest_block(i) > 1 for i in range(4)), 30)
if not CONTROL:
    stop(relays[3])
    soon(lambda: False, 5)
for end in range(500, 901, 100):
    save(blocks[end - 100 : end], timeout=60)
    soon(lambda: False, 1.5)
assert soon(lambda: lowest_block(1) > 402 and lowest_block(2) > 402, 40)
if not CONTROL:
    relay(3)
    assert soon(lambda: "have pruned" in headline(3), 30)
assert command(1, "snapshot", "--update-roster", "--depth", 150).returncode == 0
stop(relays[0])
shutil.rmtree(stores.data(0))
shutil.copy(own(1), own(0))
relay(0)
back = soon(lambda: height(0) == 900, 25)
says = headline(0)
named = [block.height for block in blocks if block.hash in says]
verdict(back, f"relay 0 is at {height(0)}, names height {named}: {says}")
