#!/usr/bin/python3
"""Relays that lose their disks one at a time must get back all that they retain.

Three relays retain 1,000 blocks and hold 400. The roster names a snapshot of the default depth.
Each in turn loses its one disk, gets its key back from the backup, and is ready before the
next. --control names no snapshot.
"""
import shutil

from kit import chain
from kit.harness import CONTROL, ready, relay, verdict
from kit.operators import (
    add_setting,
    command,
    height,
    home,
    lowest_block,
    network,
    own,
    reload,
    save,
    soon,
    stop,
)

network(3)
for i in range(3):
    add_setting(i, "retain_blocks = 1000")
relays = [relay(i) for i in range(3)]
assert ready(20, 3)
save(blocks := chain.empty_chain(400), timeout=60)
assert soon(lambda: all(height(i) == 400 for i in range(3)), 10)
if not CONTROL:
    assert command(0, "snapshot", "--update-roster").returncode == 0
    assert command(1, "snapshot", "--block", blocks[299].hash).returncode == 0
for i in range(3):
    own(i).write_text(own(0).read_text())
    reload(i)
for i in range(3):
    stop(relays[i])
    for file in home(i).iterdir():
        if file.name not in ("relay.key", "relay.toml", "roster.toml"):
            shutil.rmtree(file) if file.is_dir() else file.unlink()
    relay(i)
    assert ready(30, 3)
lowest = [lowest_block(i) for i in range(3)]
verdict(lowest == [1, 1, 1], f"the relays keep blocks from {lowest}")
