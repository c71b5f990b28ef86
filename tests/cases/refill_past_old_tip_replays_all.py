#!/usr/bin/python3
"""An emptied relay takes a snapshot that is `retain_blocks` deep, also once it is past its old tip.

Relay 0 loses its data at height 1, and is given the snapshot when it has replayed three blocks.
The rest would take over 10 s. --control: it loses its data at height 140.
"""
import re
import shutil

from kit import chain, operators, stores
from kit.harness import CONTROL, DIR, ready, relay, settings, verdict
from kit.meters import submit_all
from kit.operators import add_setting, command, edit, height, lowest_block, own, reload, soon, stop

operators.network(3)
add_setting(0, "retain_blocks = 100")
relays = [relay(i) for i in range(3)]
assert ready(20, 3)
large = chain.run_of(40, chain.GENESIS, lambda last: stores.padded(last, 900_000))
operators.save(large[:1])
assert soon(lambda: height(0) == 1, 10)
if not CONTROL:
    stop(relays[0])
submit_all(large[1:] + chain.empty_chain(100, large[-1]), "--key", DIR / "net/pool.key")
assert soon(lambda: height(1) == 140 and (not CONTROL or height(0) == 140), 20)
for i in 0, 1:
    edit(own(i), "remove", "--relay", 2)
assert command(1, "snapshot", "--update-roster", "--block", large[-1].hash).returncode == 0

for each in relays:
    stop(each)
settings(1).write_text(re.sub(r"uplink_mbit.*\n", "", settings(1).read_text()))
add_setting(1, "uplink_mbit = 25")
shutil.rmtree(stores.data(0))
relays = [relay(i) for i in range(2)]
assert soon(lambda: height(0) >= 3, 60)
shutil.copy(own(1), own(0))
reload(0)
assert soon(lambda: height(0) == 140, 60)
verdict(lowest_block(0) == 41, f"relay 0 keeps blocks from {lowest_block(0)}")
