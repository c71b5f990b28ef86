#!/usr/bin/python3
"""The scrub must find damage anywhere in what is stored, so that a restart afterwards loses
nothing.

Two relays hold 120 saved blocks. One bit flips in relay 0's newest log, in the record that ends
block 3 (its "commit"). Two whole passes of the scrub go by, with a sound peer at hand. Only then
does relay 1 lose its disk, and relay 0 is stopped cleanly and started. Both must come back at
height 120.

PLACE=undo flips a bit in the coins that block 110 spent instead. PLACE=base lets both prune, and
removes relay 0's `base`.

--control: nothing is damaged.
"""
# Variant: PLACE=undo
# Variant: PLACE=base
import os
import shutil
import time

from kit import chain
from kit.harness import CONTROL, init, ready, relay, settings, until, verdict
from kit.meters import submit_all
from kit.stores import FRAME, data, flip, height, place_of, records, scrub, status, stop

PLACE = os.environ.get("PLACE", "commit")
init()
if PLACE == "base":
    for i in range(2):
        settings(i).write_text(settings(i).read_text() + "retain_blocks = 100\n")
relays = [relay(0), relay(1)]
assert ready()
main = [chain.GENESIS, *chain.empty_chain(109)]
main.append(chain.mine(main[-1], [chain.spend([main[1].coinbase.coin(0)], [chain.COIN])]))
main += chain.empty_chain(4400 if PLACE == "base" else 10, main[-1])
top = main[-1].height
submit_all(main[1:])
assert until(lambda: height(0) == height(1) == top, 5)
time.sleep(1)

if not CONTROL and PLACE == "base":
    (data(0) / "base").unlink()
elif not CONTROL:
    file, start_of_block = place_of(0, main[3 if PLACE == "commit" else 110])
    at = next(
        at for kind, at, size in records(file) if at > start_of_block and kind.endswith(PLACE)
    )
    flip(file, at + FRAME + 10)
passes = scrub(0)["passes"]
assert until(lambda: scrub(0)["passes"] >= passes + 2, 45)
found = scrub(0)["faults_found"]

for i in range(2):
    stop(relays[i], i)
if PLACE != "base":
    shutil.rmtree(data(1))
relay(0)
relay(1)
back = until(lambda: all(status(i).get("ready") and height(i) == top for i in range(2)), 15)
verdict(
    back and (CONTROL or found),
    (
        f"two passes of the scrub found {found} faults; after the restart the heights are"
        f" {height(0)} and {height(1)} of {top}; silent because: {status(0)['silent_because']!r}"
    ),
)
