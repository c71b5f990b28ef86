#!/usr/bin/python3
"""A relay that is restored from a backup comes back when its only peer has a damaged block.

Two relays retain 150 of 400 blocks, and block 280 is damaged on relay 1. Relay 0's disk is restored
from height 10, and the operator makes the snapshot that it asks for. --control: it is emptied.
"""
import shutil

from kit import chain, operators, stores
from kit.backups import back_up, prune_past_backup, restore
from kit.harness import CONTROL, ready, relay, verdict
from kit.operators import command, headline, is_ready, lowest_block, own, reload, soon

operators.network(2)
for i in range(2):
    operators.add_setting(i, "retain_blocks = 150")
relays = [relay(0), relay(1)]
assert ready(20)
blocks = chain.empty_chain(400)
operators.save(blocks[:10])
relays[0] = back_up(relays[0], 0, 10)
assert ready(20)
prune_past_backup(blocks, [1])
operators.stop(relays[0])
shutil.rmtree(stores.data(0)) if CONTROL else restore(0)
file, at = stores.place_of(1, damaged := blocks[279])
stores.flip(file, at + 110)
assert soon(lambda: stores.status(1)["store"]["damaged_blocks"] == 1, 90)
relay(0)
if soon(lambda: f"--block {damaged.hash} on relay 1" in headline(0), 30):
    assert command(1, "snapshot", "--update-roster", "--block", damaged.hash).returncode == 0
    shutil.copy(own(1), own(0))
    reload(0)
verdict(soon(lambda: is_ready(0), 20) and lowest_block(0) == 281, headline(0))
