#!/usr/bin/python3
"""A long poll at a node that is outdone asks the best one again after each second.

The first node has the best tip but no peer, so it makes no template. The spare is 5 blocks behind,
and the pool has its work. The bridge is restarted, and the pool repeats its long poll. 3 s later
the first node makes templates again. --control: no restart.
"""
import signal
import time

from kit.bridges import save, start_bridge, stop
from kit.chain import empty_chain
from kit.harness import CONTROL, DIR, until, verdict
from kit.neighbours import relays
from kit.pools import MiningNode, background, template


class Node(MiningNode):
    has_peer = True

    def answer(self, method, params):
        if method == "getblocktemplate" and not self.has_peer:
            return None, {"code": -9, "message": "not connected"}
        return super().answer(method, params)


relays()
first, spare, blocks, got = Node(9000), Node(9001), empty_chain(10), []
flags = "--state", DIR / "state", "--rpc", 8404, *first.flags, *spare.flags
bridge = start_bridge(*flags)
assert save(blocks[:5]).returncode == 0
assert until(lambda: len(first.chain) == len(spare.chain) == 6, 20)
first.has_peer = False
spare.may_validate.clear()
assert save(blocks[5:]).returncode == 0 and until(lambda: len(first.chain) == 11, 10)
time.sleep(6)
old = template(8404)
assert old["height"] == 6
if not CONTROL:
    stop(bridge, signal.SIGTERM)
    start_bridge(*flags)
time.sleep(1)
background(lambda: got.append(template(8404, longpollid=old["longpollid"]).get("height")))
time.sleep(3)
first.has_peer = True
until(lambda: got, 20)
verdict(
    got == [11], f"the long poll brought {got}; the bridge has work for {template(8404)['height']}"
)
