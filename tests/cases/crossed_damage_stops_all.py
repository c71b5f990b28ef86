#!/usr/bin/python3
"""Two relays that each have a different damaged block must mend each other, as every block has a
sound copy.

Both hold 20 saved blocks and are stopped. One bit flips in block 5 on relay 0's disk, and one in
block 9 on relay 1's. Once started they must both advertise height 20 again.

--control: only relay 0's block is damaged.
"""
from kit import chain
from kit.harness import CONTROL, init, ready, relay, until, verdict
from kit.meters import submit_all
from kit.stores import flip, height, padded, place_of, status, stop

init()
relays = [relay(0), relay(1)]
assert ready()
main = [chain.GENESIS]
for _ in range(20):
    main.append(padded(main[-1], 20_000))
submit_all(main[1:])
assert until(lambda: height(0) == height(1) == 20, 5)
for i in range(2):
    stop(relays[i], i)
for i, damaged in [(0, 5), (1, 9)][: 1 if CONTROL else 2]:
    file, at = place_of(i, main[damaged])
    flip(file, at + 5000)


def back():
    return all(status(i).get("ready") and height(i) == 20 for i in range(2))


relays = [relay(0), relay(1)]
mended = until(back, 45)
seen = [
    (height(i), status(i)["silent_because"], status(i)["store"]["damaged_blocks"]) for i in range(2)
]
if not mended:
    stop(relays[0], 0)
    relay(0)
verdict(
    mended,
    (
        f"(height, silent because, damaged blocks): {seen}; whole again after one more restart of"
        f" relay 0: {until(back, 10)}"
    ),
)
