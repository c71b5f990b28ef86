#!/usr/bin/python3
"""O13: a new relay with `retain_blocks` starts from the roster's snapshot.

Relays 2 and 3 are added by one change of the roster. As the manual says, they start first, and the
others are reloaded 15 s later. --control: relay 3 starts only with that reload. --archive: it keeps
every block.
"""
# Variant: --archive
import shutil
import sys
import time

from kit import chain
from kit.harness import CONTROL, ROSTER, output, ready, relay, verdict
from kit.operators import add_setting, command, edit, lowest_block, network, own, reload, save

network(4)
for i in (0, 1):
    for new in (2, 3):
        edit(own(i), "remove", "--relay", new)
    relay(i)
assert ready(20)
save(chain.empty_chain(400), timeout=60)
ROSTER.write_text(ROSTER.read_text() + command(0, "snapshot").stdout)
for i in range(4):
    shutil.copy(ROSTER, own(i))
PRUNING = (2,) if "--archive" in sys.argv else (2, 3)
for i in PRUNING:
    add_setting(i, "retain_blocks = 1000")
relay(2)
if not CONTROL:
    relay(3)
time.sleep(15)
for i in (0, 1):
    reload(i)
if CONTROL:
    relay(3)
assert ready(30, 4)
replayed = [i for i in PRUNING if "started at height 300" not in output(f"relay-{i}")]
verdict(
    not replayed,
    f"relays {replayed} replayed the whole chain; blocks from {[lowest_block(i) for i in (2, 3)]}",
)
