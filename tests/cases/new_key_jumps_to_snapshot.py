#!/usr/bin/python3
"""Relays that lose their disks one at a time must get back all that they retain.

Three relays retain 1,000 blocks and hold 400. The roster names a snapshot of the default depth.
Each in turn loses its one disk, and with it its key, gets a new key, and is ready before the
next. --control: the key comes back from a backup.
"""
import shutil

from kit import chain
from kit.harness import CONTROL, known_bug, ready, relay, verdict
from kit.operators import (
    add_setting,
    command,
    edit,
    height,
    home,
    keygen,
    lowest_block,
    network,
    own,
    reload,
    save,
    soon,
    stop,
)

known_bug("operator-282")
network(3)
for i in range(3):
    add_setting(i, "retain_blocks = 1000")
relays = [relay(i) for i in range(3)]
assert ready(20, 3)
save(blocks := chain.empty_chain(400), timeout=60)
assert soon(lambda: all(height(i) == 400 for i in range(3)), 10)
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
    if not CONTROL:
        (home(i) / "relay.key").unlink()
        edit(own(i), "next-key", "--key", keygen(home(i) / "relay.key"), "--relay", i)
        edit(own(i), "promote", "--relay", i)
        for peer in {0, 1, 2} - {i}:
            shutil.copy(own(i), own(peer))
            reload(peer)
    relay(i)
    assert ready(30, 3)
lowest = [lowest_block(i) for i in range(3)]
verdict(lowest == [1, 1, 1], f"the relays keep blocks from {lowest}")
