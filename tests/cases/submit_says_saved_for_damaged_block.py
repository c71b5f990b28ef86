#!/usr/bin/python3
"""C5, K13: `saved` and exit 0 mean that two relays hold the block, validated and on disk.

Two relays hold 20 blocks. Block 9 rots on both disks, and both know it. The operator gives the
files 1 to 20 to `submit` again.
--control: only file 9 is given.
"""
import time

from kit import chain
from kit.bridges import save
from kit.harness import CONTROL, init, ready, relay, until, verdict
from kit.stores import flip, padded, place_of, status

init()
relay(0)
relay(1)
assert ready()
main = [chain.GENESIS]
for h in range(1, 21):
    main.append(padded(main[-1], 900_000 if h == 9 else 2000))
assert save(main[1:]).returncode == 0
for i in range(2):
    file, at = place_of(i, main[9])
    flip(file, at + 5000)


def damaged():
    return [status(i).get("store", {}).get("damaged_blocks") for i in range(2)]


assert until(lambda: damaged() == [1, 1], 30)
time.sleep(3)
done = save(main[9:10] if CONTROL else main[1:], timeout=10)
said = f"saved {main[9].hash}" in done.stdout
until(lambda: damaged() == [0, 0], 8)
verdict(
    not said or damaged() == [0, 0],
    f"exit {done.returncode}; block 9 called saved: {said}; damaged: {damaged()}",
)
