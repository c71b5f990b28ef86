#!/usr/bin/python3
"""An emptied relay takes no snapshot that skips retained blocks, also once it is past its old tip.

Relays retain 1,000. Relay 0 loses its data at height 100, the others save up to 400, and relay 2 is
retired. The roster names height 300, and block 150 is damaged on relay 1. Relay 0 refills, and the
operator follows its advice, if any. --control: relay 0 loses its data at height 400.
With --restart it learns of the snapshot only by a restart, after it has reached the damage.
"""
# Variant: --restart
import re
import shutil
import sys

from kit import chain, operators, stores
from kit.harness import CONTROL, ready, relay, verdict
from kit.operators import command, edit, headline, height, lowest_block, own, reload, save, soon

operators.network(3)
for i in range(3):
    operators.add_setting(i, "retain_blocks = 1000")
relays = [relay(i) for i in range(3)]
assert ready(20, 3)
blocks = chain.empty_chain(400)
save(blocks[:100], timeout=60)
assert soon(lambda: height(0) == 100, 10)
if not CONTROL:
    operators.stop(relays[0])
save(blocks[100:], timeout=60)
assert soon(lambda: height(1) == 400 and (not CONTROL or height(0) == 400), 10)
for i in 0, 2:
    operators.stop(relays[i])
shutil.rmtree(stores.data(0))
edit(own(1), "remove", "--relay", 2)
reload(1)
shutil.copy(own(1), own(0))
assert command(1, "snapshot", "--update-roster").returncode == 0
file, at = stores.place_of(1, blocks[149])
stores.flip(file, at + 110)
assert soon(lambda: stores.status(1)["store"]["damaged_blocks"] == 1, 90)
if "--restart" in sys.argv:
    first_run = relay(0)
    assert soon(lambda: height(0) == 149 and "snapshot" in headline(0), 40)
    operators.stop(first_run)
shutil.copy(own(1), own(0))
relay(0)
assert soon(lambda: height(0) == 400 or "--block" in headline(0), 40)
if advice := re.search(r"--block (\w+) on relay 1", headline(0)):
    assert command(1, "snapshot", "--update-roster", "--block", advice[1]).returncode == 0
    shutil.copy(own(1), own(0))
    reload(0)
assert soon(lambda: height(0) == 400, 30)
verdict(lowest_block(0) <= 151, f"relay 0 keeps blocks from {lowest_block(0)}")
