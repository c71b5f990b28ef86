#!/usr/bin/python3
"""A relay that no peer can continue says so, and recovers by a snapshot and a reload.

Relay 0 keeps everything; relays 1 and 2 prune. Relay 2 is down for 400 blocks. One bit of block 60,
which only relay 0 still has, flips. Relay 2 returns, and the operator follows the manual.

--loser: relay 2 goes down with the loser of a race for height 59 as its tip.
--control: relay 0 prunes too, so that block 60 is gone in the ordinary way.
"""
import shutil
import sys

from kit import chain
from kit.harness import CONTROL, ready, relay, verdict
from kit.operators import (
    add_setting,
    command,
    headline,
    height,
    network,
    own,
    reload,
    save,
    soon,
    status,
    stop,
)
from kit.stores import flip, place_of

# Variant: --loser

network(3)
for i in range(0 if CONTROL else 1, 3):
    add_setting(i, "retain_blocks = 100")
relays = [relay(i) for i in range(3)]
assert ready(20, relays=3)
blocks = chain.empty_chain(421)
had = [*blocks[:58], chain.mine(blocks[57], tag=1)] if "--loser" in sys.argv else blocks[:20]
save(had)
assert soon(lambda: height(2) == len(had), 10)
stop(relays[2])
for first in range(20, 420, 50):
    save(blocks[first : first + 50])
if not CONTROL:
    file, at = place_of(0, blocks[59])
    flip(file, at + 90)
relay(2)
says_why = soon(lambda: "snapshot" in headline(2), 30)
assert command(1, "snapshot", "--update-roster", "--depth", 90).returncode == 0
shutil.copy(own(1), own(2))
reload(2)
save(blocks[420:])
back = soon(lambda: height(2) == 421, 30)
verdict(
    says_why and back,
    f"it said why: {says_why}; relay 0 knows of {status(0)['store']['damaged_blocks']} damaged"
    f" block; relay 2 is at {height(2)} of 421, and says: {headline(2)}",
)
