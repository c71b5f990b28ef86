#!/usr/bin/python3
"""An emptied relay's advice must name a snapshot that can be made, and bring it back.

Relay 1 has an external validator and retains 150 blocks, as does relay 0. Relay 2 began at the
roster's snapshot, 100 deep. Relay 0 loses its data, or is restored from a --backup of height 10.
--control: relay 1 has the built-in rules.
"""
# Variant: --backup
import re
import shutil
import sys

from kit import chain, operators, stores
from kit.backups import back_up, restore
from kit.bridges import node, validate_by
from kit.harness import CONTROL, ready, relay, verdict
from kit.operators import command, headline, height, is_ready, lowest_block, own, reload, said, soon


def snapshot(at, *flags):
    made = command(at, "snapshot", "--update-roster", *flags)
    for i in range(3):
        own(i).write_text(own(at).read_text())
        reload(i)
    return said(made)[:100]


operators.network(3)
for i in range(3):
    operators.add_setting(i, "retain_blocks = 150")
if not CONTROL:
    node(9001)
    validate_by(1, 9001)
relays = [relay(i) for i in range(3)]
assert ready(20, 3)
operators.stop(relays[2])
blocks = chain.empty_chain(400)
if BACKUP := "--backup" in sys.argv:
    operators.save(blocks[:10])
    relays[0] = back_up(relays[0], 0, 10)
    assert ready(20)
operators.save(blocks, timeout=60)
assert soon(lambda: lowest_block(0) > 1 and lowest_block(1) > 1, 30)
assert command(0, "snapshot", "--update-roster").returncode == 0
for i in 1, 2:
    own(i).write_text(own(0).read_text())
relay(2)
assert soon(lambda: height(2) == 400, 30) and ready(20, 3)
operators.stop(relays[0])
restore(0) if BACKUP else shutil.rmtree(stores.data(0))
relay(0)
made = ""
if not soon(lambda: is_ready(0), 15):
    advice = re.search(r"--block (\w+) on relay (\d)", headline(0))
    made = [snapshot(int(advice[2]), "--block", advice[1])]
    made += [said(command(2, "snapshot", "--block", advice[1]))]
verdict(soon(lambda: is_ready(0), 20), f"{made}; {headline(0)}")
