#!/usr/bin/python3
"""A pool that is cut off from the relays follows its node: every topic and hook tells of the blocks
that the node has from another peer. When the relays are back and catch up, none tells of a lower
one.

With --restart the bridge restarts before they do, and its node is slow to answer.
"""
# Variant: --restart
import signal
import struct
import sys

from kit.bridges import cut, mend, ports, save, start_bridge, stop
from kit.chain import empty_chain
from kit.harness import DIR, output, sha2, until, verdict
from kit.neighbours import relays
from kit.pools import FullerNode, subscribe

HOOKS = "--on-header", "--on-tip", "--on-newest-tip"
blocks = empty_chain(5)
heights = {block.hash: block.height for block in blocks}
node, told = FullerNode(9000, blocks), {"hashblock": [], "tipheader": [], "rawblock": []}
hooks = [word for hook in HOOKS for word in (hook, f"echo $TESSERA_HASH >>{DIR}/{hook}")]
for hook in HOOKS:
    (DIR / hook).touch()
relays()
flags = "--state", DIR / "state", "--rpc", 8404, *node.flags, "--zmq", 8405, *hooks
bridge = start_bridge(*flags)


def note(topic, body):
    height = heights[body.hex() if topic == "hashblock" else sha2(body[:80])[::-1].hex()]
    assert topic != "tipheader" or body[80:] == struct.pack("<I", height)
    told[topic].append(height)


def heard():
    return told | {hook: [heights[h] for h in (DIR / hook).read_text().split()] for hook in HOOKS}


def all_tell_of(block):
    return until(lambda: all(each[-1:] == [block.height] for each in heard().values()), 10)


subscribe(8405, note)
assert save(blocks[:1]).returncode == 0 and all_tell_of(blocks[0])
assert until(lambda: node.chain[-1] == blocks[0].hash, 10)
cut(*ports("addresses"))
for block in blocks[1:4]:
    node.extend(block.hash)
    if not all_tell_of(block):
        verdict(False, f"the node is at {block.height}, and the notices told of {heard()}")
mend()
if "--restart" in sys.argv:
    stop(bridge, signal.SIGTERM)
    node.may_answer.clear()
    start_bridge(*flags)
    subscribe(8405, note)
assert save(blocks[1:4]).returncode == 0 and until(lambda: "at height 4" in output("bridge"), 20)
node.may_answer.set()
assert save(blocks[4:]).returncode == 0
verdict(all_tell_of(blocks[4]) and all(h == sorted(h) for h in heard().values()), heard())
