#!/usr/bin/python3
"""Relays that lose their disks one at a time must not skip saved blocks for a shallow snapshot.

Three relays retain 1,000 blocks and hold 400. The roster names a snapshot of the default depth.
Each in turn loses its one disk, gets its key back from the backup or a --new-key, and is ready
before the next. All must get every block back. With --removed it is off the roster in between.
--control names no snapshot.

With --pruned they retain 150, so that none can replay the chain, and the operator makes a deeper
snapshot if one asks for that. With --raised they come back to retain 1,000, which no peer has.
With --backup the disk is restored from height 10, and with --twice once more, after relay 0 has
announced that height.
"""
# Variant: --new-key
# Variant: --new-key --removed
# Variant: --pruned
# Variant: --pruned --new-key
# Variant: --pruned --raised
# Variant: --pruned --backup
# Variant: --pruned --backup --new-key
# Variant: --pruned --backup --new-key --twice
import re
import shutil
import sys

from kit import chain, operators
from kit.backups import back_up, prune_past_backup, restore
from kit.harness import CONTROL, ready, relay, settings, verdict
from kit.operators import command, edit, headline, height, home, lowest_block, own, reload, soon


def hand_out_roster(source, others):
    for i in others:
        own(i).write_text(own(source).read_text())
        reload(i)


def is_ready_or_advised(i):
    if advice := re.search(r"--block (\w+) on relay (\d)", headline(i)):
        holder = int(advice[2])
        assert command(holder, "snapshot", "--update-roster", "--block", advice[1]).returncode == 0
        hand_out_roster(holder, range(3))
        assert command(i, "status", "--wait", 30).returncode == 0
    return ready(0, 3)


RETAINED = 150 if "--pruned" in sys.argv else 1000
operators.network(3)
for i in range(3):
    operators.add_setting(i, f"retain_blocks = {RETAINED}")
relays = [relay(i) for i in range(3)]
assert ready(20, 3)
blocks = chain.empty_chain(400)
if BACKUP := "--backup" in sys.argv:
    operators.save(blocks[:10])
    for i in range(3):
        relays[i] = back_up(relays[i], i, 10)
    assert ready(20, 3)
    prune_past_backup(blocks, range(3))
else:
    operators.save(blocks, timeout=60)
assert soon(lambda: all(height(i) == 400 for i in range(3)), 10)
assert RETAINED > 400 or soon(lambda: all(lowest_block(i) > 1 for i in range(3)), 20)
if not CONTROL:
    assert command(0, "snapshot", "--update-roster").returncode == 0
    assert command(1, "snapshot", "--block", blocks[299].hash).returncode == 0
hand_out_roster(0, range(3))
for i in range(3):
    operators.stop(relays[i])
    for file in home(i).iterdir():
        if file.name not in ("relay.key", "relay.toml", "roster.toml"):
            shutil.rmtree(file) if file.is_dir() else file.unlink()
    for peer in {0, 1, 2} - {i} if "--removed" in sys.argv else ():
        edit(own(peer), "remove", "--relay", i)
        reload(peer)
    if "--new-key" in sys.argv:
        (key := home(i) / "relay.key").unlink()
        edit(own(i), "next-key", "--key", operators.keygen(key), "--relay", i)
        edit(own(i), "promote", "--relay", i)
        hand_out_roster(i, {0, 1, 2} - {i})
    if BACKUP:
        restore(i)
    if "--twice" in sys.argv and i == 0:
        first_try = relay(i)
        assert soon(lambda: "behind its peers" in headline(i), 30)
        operators.stop(first_try)
        restore(i)
    if "--raised" in sys.argv:
        settings(i).write_text(settings(i).read_text().replace("blocks = 150", "blocks = 1000"))
    relay(i)
    assert soon(lambda: is_ready_or_advised(i), 30)
lowest = [lowest_block(i) for i in range(3)]
verdict(max(lowest) <= max(1, 401 - RETAINED), f"the relays keep blocks from {lowest}")
