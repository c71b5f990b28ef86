#!/usr/bin/python3
"""A pool leaves an instant template within 5 s if its node refuses that block. This one asks for
work as public-pool does between its refreshes of each minute: only when `getmininginfo` names a
greater height than ever before. With --control it asks whenever the height differs.
"""
import time

from kit.bridges import call, save
from kit.chain import empty_chain
from kit.harness import CONTROL, bridge, known_bug, until, verdict
from kit.pools import FullerNode, background, template

known_bug("bridge-5212")
blocks, parents = empty_chain(2), []
node = FullerNode(9000, blocks)


def watch(known=0):
    while True:
        height = call(8404, "getmininginfo")["blocks"]
        if height > known or (CONTROL and height != known):
            known = height
            parents.append(template(8404)["previousblockhash"])
        time.sleep(0.1)


bridge(*node.flags, "--instant-templates")
assert save(blocks[:1]).returncode == 0
background(watch)
assert until(lambda: parents == [blocks[0].hash], 10)
node.may_validate.clear()
assert save(blocks[1:2]).returncode == 0
assert until(lambda: parents[-1] == blocks[1].hash, 10)
node.refusal = "bad-txns"
node.may_validate.set()
has_left = until(lambda: parents[-1] == blocks[0].hash, 7)
verdict(
    has_left,
    f"7 s after the node's refusal the pool {'has left' if has_left else 'is on'} that block",
    bounded=template(8404)["previousblockhash"] == blocks[0].hash,
)
