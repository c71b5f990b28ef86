#!/usr/bin/python3
"""A gap is told even if it ends under 100 blocks below the tip.

The relays have pruned, and a shorter branch with more work then wins. A client that was stopped at
height 5 starts again. --control: the branch is as high as the old one.
"""
from kit import chain
from kit.harness import CONTROL, ROSTER, init, ready, relay, until, verdict
from kit.operators import add_setting, height, lowest_block, save
from kit.ordered import ordered
from kit.retargets import grow

init()
rules = "[chain]\nretarget_interval = 10\nblock_interval_s = 4"
ROSTER.write_text(ROSTER.read_text().replace("[chain]", rules))
for i in 0, 1:
    add_setting(i, "retain_blocks = 100")
    relay(i)
assert ready(20)
main = grow(chain.GENESIS, 600, 10)
save(main[:5])
client = ordered("--from", 1)
assert until(lambda: client.at(main[4]), 10)
client.end()
top = 0
while min(lowest_block(0), lowest_block(1)) < max(10, top - 130):
    save(main[top : top + 10])
    top += 10
fork = main[top - 91]
branch = grow(fork, 9, 1, tag=1)
branch += grow(branch[-1], 10, 1, 0x201FFFFF, 1)
branch += grow(branch[-1], 5, 1, 0x2007FFFF, 1)
save(branch := grow(fork, 91, 10, tag=1) if CONTROL else branch)
client = ordered("--from", 1)
fresh = until(lambda: client.at(branch[-1]), 40)
verdict(
    fresh,
    f"the relays hold {[(lowest_block(i), height(i)) for i in (0, 1)]}; the client is"
    f" {client.state()}, with {len(client.of('gap'))} gap and {len(client.of('connect'))} connects",
)
