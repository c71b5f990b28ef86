#!/usr/bin/python3
"""Blocks that a relay saves after its scrub has mended the disk must survive that relay's restart.

One bit flips on relay 0's disk, just before the bytes of a race's loser at height 3, on which
nothing builds. The scrub finds it, the block is fetched again, and `status` shows no damaged
block. Ten more blocks are then saved on both relays. Later relay 1 loses its disk, and relay 0
is stopped cleanly and started. No byte of those ten was touched on relay 0, so both must come
back at height 20.

--control: no bit flips.
"""
import shutil

from kit import chain
from kit.harness import CONTROL, init, ready, relay, until, verdict
from kit.meters import submit_all
from kit.stores import data, flip, height, logs, padded, place_of, scrub, status, stop

init()
relays = [relay(0), relay(1)]
assert ready()
main = [chain.GENESIS]
for _ in range(20):
    main.append(padded(main[-1], 20_000))
loser = padded(main[2], 20_000, tag=1)
submit_all([*main[1:4], loser, *main[4:11]])
assert until(lambda: height(0) == height(1) == 10, 5)

passes = scrub(0)["passes"]
if not CONTROL:
    file, at = place_of(0, loser)
    flip(file, at - 1)
assert until(lambda: scrub(0)["passes"] > passes, 30)
assert until(lambda: status(0)["store"]["damaged_blocks"] == 0, 10)
mended = status(0)["store"]

submit_all(main[11:])  # Exit 0: each is saved on both.
assert until(lambda: height(0) == height(1) == 20, 5)
for i in range(2):
    stop(relays[i], i)
shutil.rmtree(data(1))
untouched = sum(any(block.raw in file.read_bytes() for file in logs(0)) for block in main[1:])
relay(0)
relay(1)
back = until(lambda: all(status(i).get("ready") and height(i) == 20 for i in range(2)), 15)
verdict(
    back,
    (
        f"the scrub had found {mended['scrub']['faults_found']} fault(s), and left"
        f" {mended['damaged_blocks']} damaged block(s). {untouched} of the 20 saved blocks lie"
        f" whole in relay 0's log. After the restart the heights are {height(0)} and {height(1)};"
        f" advertising: {[status(i)['advertising'] for i in range(2)]}"
    ),
)
