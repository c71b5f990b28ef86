#!/usr/bin/python3
"""Emptying one relay's data directory at a time must lose no saved block: "it fetches the chain
from its peers again".

No relay has `retain_blocks`, or with --retain more than the chain has. The roster still names a
snapshot, made long ago for a new relay.
Each relay is emptied only after the one before it is ready, and has had time to fetch whatever
it wants. --control leaves the snapshot out.
"""
import shutil
import sys
import time

from kit import chain
from kit.harness import CONTROL, DIR, ready, relay, verdict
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

# Variant: --retain

network(3)
for i in range(3) if "--retain" in sys.argv else ():
    add_setting(i, "retain_blocks = 100000")
relays = [relay(i) for i in range(3)]
assert ready(relays=3)
blocks = chain.empty_chain(300)
save(blocks, timeout=30)
assert soon(lambda: all(height(i) == 300 for i in range(3)), 20)
if not CONTROL:
    assert command(0, "snapshot", "--update-roster").returncode == 0
    assert (
        command(1, "snapshot", "--block", blocks[199].hash).returncode == 0
    )  # "on a second relay"
    for i in (1, 2):
        shutil.copy(own(0), own(i))
        reload(i)

for i in range(3):
    stop(relays[i])
    shutil.rmtree(home(i) / "data")
    relay(i)
    assert command(i, "status", "--wait", 30).returncode == 0
    time.sleep(8)

lowest = [lowest_block(i) for i in range(3)]
logs = b"".join(file.read_bytes() for file in DIR.glob("net/relay-*/data/blocks-*"))
lost = [block.height for block in blocks if block.raw not in logs]
verdict(
    not lost,
    f"{len(lost)} of 300 saved blocks are on no relay's disk; the relays keep blocks from {lowest}",
)
