#!/usr/bin/python3
"""A client that has missed pruned blocks must report the gap, connect the rest and be `fresh`.

Both relays have retain_blocks = 100, and have just pruned to exactly 100 blocks. With SHORTER=1
they hold 150, and then a shorter branch with more work wins. A client that was stopped at height 5
starts again. --control: one more block comes first (SHORTER=1: the branch is as high as the old).
"""
# Variant: SHORTER=1
import os
import time

from kit import chain
from kit.harness import CONTROL, ROSTER, init, ready, relay, until, verdict
from kit.operators import add_setting, height, lowest_block, save
from kit.ordered import ordered
from kit.retargets import grow

SHORTER = "SHORTER" in os.environ
init()
if SHORTER:
    rules = "[chain]\nretarget_interval = 10\nblock_interval_s = 4"
    ROSTER.write_text(ROSTER.read_text().replace("[chain]", rules))
for i in 0, 1:
    add_setting(i, "retain_blocks = 100")
    relay(i)
assert ready(20)
main = grow(chain.GENESIS, 400, 10)
for block in main[:5]:
    save([block])
    time.sleep(0.3)
client = ordered("--from", 1)
assert until(lambda: client.at(main[4]), 10)
client.end()
top = 5
while min(lowest_block(0), lowest_block(1)) < 50:
    more = main[top : top + (90 if top in (5, 108) else 1)]
    save(more)
    top += len(more)
    time.sleep(0.3)
tip = main[top - 1]
if SHORTER:
    save(main[top:250])
    fast = grow(main[159], 9, 1, tag=1)
    fast += grow(fast[-1], 10, 1, 0x201FFFFF, 1)
    fast += grow(fast[-1], 5, 1, 0x2007FFFF, 1)
    save(fast := grow(main[159], 91, 10, tag=1) if CONTROL else fast)
    tip = fast[-1]
else:
    assert lowest_block(0) == lowest_block(1) == top - 99
    if CONTROL:
        save([tip := main[top]])
client = ordered("--from", 1)
fresh = until(lambda: client.at(tip), 40)
verdict(
    fresh,
    f"the relays hold {[(lowest_block(i), height(i)) for i in (0, 1)]}; the client is"
    f" {client.state()}, with {len(client.of('gap'))} gap and {len(client.of('connect'))} connects",
)
