#!/usr/bin/python3
"""A relay "needs no backup apart from its key": with its data directory lost, it must come back by
itself.

It has been moved earlier by a signed edition, reloaded at another relay as the manual allows, so
its own roster file has its former address. The file names a snapshot. --control leaves the
snapshot out. Its peers have forgotten it, so it starts from the snapshot, unless --remembered.
"""
# Variant: --remembered
import shutil
import sys

from kit import chain
from kit.harness import CONTROL, ROSTER, ready, relay, verdict
from kit.operators import (
    add_setting,
    command,
    edit,
    headline,
    height,
    is_ready,
    lose_editions,
    make_new,
    network,
    own,
    publish,
    reload,
    save,
    serial,
    soon,
    stop,
)

network(3, signed=True)
relays = [relay(i) for i in range(3)]
assert ready(relays=3)
blocks = chain.empty_chain(130)
save(blocks[:120])
if not CONTROL:
    assert command(0, "snapshot", "--update-roster").returncode == 0
    shutil.copy(own(0), ROSTER)
    for i in (1, 2):
        shutil.copy(ROSTER, own(i))
        reload(i)
edit(
    ROSTER, "move", "--relay", 2, "--address", "127.0.0.1:8400", "--mesh-address", "127.0.0.1:8401"
)
publish(0, range(3))
save(blocks[120:])
assert soon(lambda: is_ready(2) and height(2) == 130, 10)

stop(relays[2])
lose_editions(2)
make_new(2, remembered="--remembered" in sys.argv)
add_setting(2, "retain_blocks = 100")
relay(2)
back = soon(lambda: is_ready(2) and height(2) == 130, 40)
verdict(
    back,
    (
        f"relay 2 is at height {height(2)} and serial {serial(2)} (the others: 130 and"
        f" {serial(0)}), and says: {headline(2)}"
    ),
)
