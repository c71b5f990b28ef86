#!/usr/bin/python3
"""No long poll stays at a node that is behind while another serves.

The spare is 20 blocks behind. The first node restarts as Bitcoin Core does: -28 to every call for
2 s, and then -9 to getblocktemplate for 3 s, until it has a peer. --control: without the -9.
"""
import time

from kit.bridges import save
from kit.chain import empty_chain
from kit.harness import CONTROL, bridge, until, verdict
from kit.pools import MiningNode, background, template


class Node(MiningNode):
    code = None

    def answer(self, method, params):
        if method == "getblocktemplate":
            until(lambda: self.code or params[0].get("longpollid") != self.chain[-1], 600)
        if self.code == -28 or (self.code and method == "getblocktemplate"):
            return None, {"code": self.code, "message": "not yet"}
        return super().answer(method, params)


def poll():
    while True:
        job = template(8404, longpollid=jobs[-1]["longpollid"])
        jobs.extend([job] if "height" in job else [])
        time.sleep(0.1)


first, spare, blocks = Node(9000), Node(9001), empty_chain(25)
spare.chain += [block.hash for block in blocks[:5]]
spare.may_validate.clear()
bridge(*first.flags, *spare.flags)
assert save(blocks).returncode == 0 and until(lambda: template(8404)["height"] == 26, 20)
time.sleep(6)
jobs = [template(8404)]
background(poll)
for first.code, seconds in (None, 1), (-28, 2), (None if CONTROL else -9, 3), (None, 1):
    time.sleep(seconds)
good = until(lambda: jobs[-1]["height"] == 26, 25)
heights = [job["height"] for job in jobs]
verdict(good, f"long polls brought work for {heights}; a new call gets {template(8404)['height']}")
