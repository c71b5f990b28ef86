#!/usr/bin/python3
"""Relays with external validators must take a deep branch with more work about as fast as their
nodes judge it (C1, C12).

A branch of empty blocks that forks 200 below the tip overtakes it. bcoin needs about a second
for all of them. `submit` must have them saved within 20 s. With --control it forks 95 below.
DEPTH may be more than a submitter has under way, and 40 s are then allowed.
With --bridge the branch comes from a node.
"""
# Variant: DEPTH=600
# Variant: DEPTH=600 --bridge
import os
import sys
import time

from kit.bridges import call, give, node, relay_height, save, start_bridge, validate_by
from kit.chain import empty_chain
from kit.harness import CONTROL, DIR, ROSTER, init, ready, relay, start, until, verdict
from kit.peer_node import PeerNode

DEPTH = 95 if CONTROL else int(os.environ.get("DEPTH", 200))
init()
for i in range(2):
    node(9000 + i)
    validate_by(i, 9000 + i)
    relay(i)
assert ready()
main = empty_chain(DEPTH + 5)
assert save(main).returncode == 0
branch = empty_chain(DEPTH + 2, main[-DEPTH - 1], tag=1)
node(9002)
give(9002, main)
began = time.monotonic()
give(9002, branch)
alone = time.monotonic() - began
files = [DIR / f"branch-{block.height}.raw" for block in branch]
for file, block in zip(files, branch):
    file.write_bytes(block.raw)
began = time.monotonic()
if "--bridge" in sys.argv:
    start_bridge()
    peer = PeerNode(follows=False)
    for block in main[:5] + branch:
        peer.take(block.raw)
    began = time.monotonic()
    peer.connect()
else:
    start("submit", "tessera-client", "submit", "--roster", ROSTER, *files)
until(lambda: call(9000, "getblockcount") == DEPTH + 7, 50)
judged = time.monotonic() - began
got = until(lambda: relay_height(0) == relay_height(1) == DEPTH + 7, 50)
took = time.monotonic() - began
verdict(
    got and took < (20 if DEPTH <= 200 else 40),
    (
        f"bcoin alone takes {alone:.1f} s; the relay's node had the branch after {judged:.0f} s,"
        f" and the relays {'after' if got else 'not within'} {took:.0f} s"
    ),
)
