#!/usr/bin/python3
"""A relay that cannot go on from its blocks says so, and recovers by a snapshot and a reload.

The first snapshot is made at the tip (`--depth 0`), and that block then loses its race. Relay 2
starts from it. The operator makes a sound snapshot, gives it to relay 2 and reloads. --control
lets the first block win.
"""
import shutil

from kit import chain
from kit.harness import CONTROL, ready, relay, verdict
from kit.operators import (
    add_setting,
    command,
    headline,
    height,
    is_ready,
    make_new,
    network,
    own,
    reload,
    save,
    soon,
    stop,
)

network(3)
relays = [relay(i) for i in range(3)]
assert ready(relays=3)
blocks = chain.empty_chain(30)
first = chain.mine(blocks[-1], tag=1)
save([*blocks, first])
assert soon(lambda: height(0) == 31, 5)
made = command(0, "snapshot", "--update-roster", "--depth", 0)
later = chain.empty_chain(160, first if CONTROL else blocks[-1])
save(later[:10])
shutil.copy(own(0), own(2))
stop(relays[2])
make_new(2)
add_setting(2, "retain_blocks = 100")
relay(2)
command(2, "status", "--wait", 8)

save(later[10:])
says_why = CONTROL or soon(lambda: "a branch that has lost" in headline(2), 10)
assert command(0, "snapshot", "--update-roster").returncode == 0
shutil.copy(own(0), own(2))
reload(2)
back = soon(lambda: is_ready(2) and height(2) == later[-1].height, 30)
verdict(
    says_why and back,
    (
        f"it said why: {says_why};"
        f" the first snapshot exits {made.returncode}; relay 2 is at {height(2)} of"
        f" {later[-1].height}, and says: {headline(2)}"
    ),
)
