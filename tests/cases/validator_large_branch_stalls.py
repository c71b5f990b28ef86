#!/usr/bin/python3
"""Relays with external validators must take a better branch of any size, though the node judges
none of its blocks before it has been shown them all (P1).

The branch has 267 MB, and the nodes are down until it has overfilled the quarantines. With --huge
it has more than the 256 MiB that a submitter keeps under way. With --control it has 40 MB.
With --crash each node once forgets the last blocks that it was shown.
With --bridge the branch comes from a node. With --late the second node is back only once the first
relay holds the whole branch. With --down it never is, which runs only with TESSERA_FULL_SIZE.
"""
# Variant: --crash
# Variant: --huge
# Variant: --huge --late
# Variant: --huge --bridge
# Variant: --huge --down
import os
import sys

from kit.bridges import start_bridge
from kit.chain import GENESIS, empty_chain, run_of
from kit.harness import (
    CONTROL,
    DIR,
    ROSTER,
    SKIPPED,
    init,
    known_bug,
    ready,
    relay,
    start,
    until,
    verdict,
)
from kit.mock_node import ForkingNode
from kit.operators import height, save, status
from kit.peer_node import PeerNode
from kit.stores import padded


class CrashingNode(ForkingNode):
    will_crash = "--crash" in sys.argv

    def answer(self, method, params):
        if method == "submitblock" and self.will_crash and len(self.branches) == 2 * LENGTH - 20:
            self.will_crash = False
            for _ in range(3):
                self.branches.popitem()
        return super().answer(method, params)


HUGE = "--huge" in sys.argv
if "--down" in sys.argv:
    known_bug("relay-1609")
    if "TESSERA_FULL_SIZE" not in os.environ:
        print("skipped: TESSERA_FULL_SIZE is not set")
        sys.exit(SKIPPED)
LENGTH = 40 if CONTROL else 285 if HUGE else 270
init()
nodes = [CrashingNode(i) for i in range(2)]
relay(0)
relay(1)
assert ready(20)
save(empty_chain(LENGTH - 1), timeout=120)
files = []
for block in run_of(LENGTH, GENESIS, lambda parent: padded(parent, 990_000)):
    files.append(DIR / f"{block.hash}.raw")
    files[-1].write_bytes(block.raw)
for node in nodes:
    node.down = True
if "--bridge" in sys.argv:
    start_bridge()
    peer = PeerNode(follows=False)
    for file in files:
        peer.take(file.read_bytes())
    peer.connect()
else:
    start("submit", "tessera-client", "submit", "--roster", ROSTER, "--timeout", 600, *files)
assert CONTROL or until(
    lambda: all(status(i)["events"]["slow"].get("pushed_out", 0) > 60 for i in (0, 1)), 120
)
if "--down" in sys.argv:
    nodes[0].down = False
    assert until(lambda: len(nodes[0].branches) > 1.95 * LENGTH, 120)
    in_time, held = until(lambda: height(0) == LENGTH, 30), height(0)
    verdict(
        in_time,
        f"30 s after its node had the branch, the relay held {held} of {LENGTH} blocks",
        bounded=until(lambda: height(0) == LENGTH, 240),
    )
for node in nodes:
    node.down = False
    if "--late" in sys.argv:
        until(lambda: height(0) == LENGTH, 100)
until(lambda: any(len(node.branches) > 1.95 * LENGTH for node in nodes), 120)
verdict(
    until(lambda: height(0) == height(1) == LENGTH, 120),
    f"the nodes were shown {[len(node.branches) - LENGTH for node in nodes]} of {LENGTH} blocks",
)
