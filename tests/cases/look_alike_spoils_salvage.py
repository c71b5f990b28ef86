#!/usr/bin/python3
"""Damage must cost only the blocks that it hits, whatever a miner has put into other blocks.

Two relays hold 30 saved blocks. The coinbase of block 20 carries a copy of the log's commit
record of block 1, which anyone who runs a relay has. While both are stopped, one bit flips in
the frame of block 5 on relay 0, and of block 9 on relay 1. They must both advertise height 30
again.

--control: block 20 carries random bytes.
"""
import os

from kit import chain
from kit.harness import CONTROL, init, ready, relay, until, verdict
from kit.meters import coinbase_block, submit_all
from kit.stores import FRAME, flip, height, logs, place_of, records, status, stop

init()
relays = [relay(0), relay(1)]
assert ready()
main = chain.empty_chain(19)
submit_all(main)
at, size = next((at, size) for kind, at, size in records(logs(0)[0]) if kind.endswith("commit"))
load = os.urandom(FRAME + size) if CONTROL else logs(0)[0].read_bytes()[at : at + FRAME + size]
main.append(coinbase_block(main[-1], chain.u64(0) + chain.sized(b"\x6a" + load), 1))
main += chain.empty_chain(10, main[-1])
submit_all(main[19:])
assert until(lambda: height(0) == height(1) == 30, 5)
for i in range(2):
    stop(relays[i], i)
for i, block in enumerate((main[4], main[8])):
    file, at = place_of(i, block)
    flip(file, at - FRAME + 20)
relay(0)
relay(1)
back = until(lambda: all(status(i).get("ready") and height(i) == 30 for i in range(2)), 15)
verdict(
    back,
    (
        f"the heights are {height(0)} and {height(1)} of 30; silent because:"
        f" {status(0)['silent_because']!r}"
    ),
)
