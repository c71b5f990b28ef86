#!/usr/bin/python3
"""A bridge answers `notfound` only for blocks that are gone. Two relays began at a snapshot, and
the one that keeps everything is down for 30 s while a node asks for an old block.

--control: it keeps running. --gone: it began at the snapshot too, so the answer is `notfound`.
"""
# Variant: --gone
import shutil
import sys
import time

from kit import chain
from kit.harness import CONTROL, ROSTER, output, ready, relay, start, until, verdict
from kit.operators import add_setting, command, make_new, network, own, save, stop
from kit.peer_node import PeerNode

GONE = "--gone" in sys.argv
network(3)
relays = [relay(i) for i in range(3)]
assert ready(30, 3)
save(blocks := chain.empty_chain(2500), timeout=60)
assert command(0, "snapshot", "--update-roster", "--depth", 300).returncode == 0
for i in (2, 1, 0) if GONE else (2, 1):
    if i > 0:
        shutil.copy(own(0), own(i))
    stop(relays[i])
    make_new(i)
    add_setting(i, "retain_blocks = 300")
    relay(i)
    assert command(i, "status", "--wait", 30).returncode == 0
assert ready(20, 3)
if not CONTROL and not GONE:
    stop(relays[0])
start("bridge", "tessera-client", "bridge", "--roster", ROSTER)
assert until(lambda: "fresh" in output("bridge"), 20)
node = PeerNode(follows=False)
link = node.connect()
assert until(lambda: link in node.links, 20)
node.ask(link, [bytes.fromhex(blocks[100].hash)[::-1]])


def told(command):
    return any(said == command for said, _ in node.heard)


began = time.monotonic()
until(lambda: told("notfound") or told("block"), 30)
took = time.monotonic() - began
if not CONTROL and not GONE:
    relay(0)
until(lambda: told("notfound") or told("block"), 30)
verdict(
    told("block") != GONE and told("notfound") == GONE,
    f"after {took:.0f} s notfound: {told('notfound')}; the block came: {told('block')}",
)
