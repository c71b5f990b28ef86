#!/usr/bin/python3
"""A relay with an external validator must follow a branch that overtakes, however many lost races
its node remembers (C1, C12).

A node lists every stale block that it ever stored in `getchaintips`. With one block in a hundred
stale and a block every 30 s, there are 11,200 after 13 months. Each relay's bcoin is given that
many. Then a branch of two blocks overtakes a tip, and must be saved. With --control the nodes
are given 10,000.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from kit.bridges import call, give, node, relay_height, save, validate_by
from kit.chain import empty_chain, mine
from kit.harness import CONTROL, init, ready, relay, verdict

STALE = 10_000 if CONTROL else 11_200
init()
for i in range(2):
    node(9000 + i)
    validate_by(i, 9000 + i)
    relay(i)
assert ready()
main = empty_chain(STALE // 200 + 2)
assert save(main).returncode == 0
stale = [mine(main[i // 200], tag=1 + i % 200) for i in range(STALE)]
list(ThreadPoolExecutor().map(lambda port: give(port, stale), (9000, 9001)))
began = time.monotonic()
tips = len(call(9000, "getchaintips"))
took = time.monotonic() - began
branch = empty_chain(2, main[-2], tag=255)
done = save(branch, timeout=30)
verdict(
    relay_height(0) == relay_height(1) == branch[-1].height,
    (
        f"a node lists {tips} tips in {took:.1f} s; the relays are at {relay_height(0)} of"
        f" {branch[-1].height}; submit says: {done.stdout} {done.stderr}"
    ),
)
