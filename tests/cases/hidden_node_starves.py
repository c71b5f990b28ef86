#!/usr/bin/python3
"""While only a pool's hidden address works, its node still gets the blocks that it asks the bridge
for (K17, K18, K32).

The node is 40 blocks behind, as after a restart, and connects just as the public address is
hijacked.

--control lets it connect once the bridge says `route: hidden`.
"""
import re
import threading
import time

from kit.harness import (
    CONTROL,
    DIR,
    ROSTER,
    blocks,
    init,
    move_relays_to,
    output,
    ready,
    relay,
    sh,
    start,
    submit,
    until,
    verdict,
)
from kit.peer_node import PeerNode

init()
move_relays_to("10.8.0.1", "10.8.0.2")
relay(0)
relay(1)
assert ready()
sh("ip addr add 10.9.0.2/32 dev lo && ip addr add 10.7.0.9/32 dev lo")
start(
    "pool",
    "tessera-client",
    "bridge",
    "--roster",
    ROSTER,
    "--key",
    DIR / "net/pool.key",
    "--bind",
    "10.9.0.2",
    "--hidden-bind",
    "10.7.0.9",
    "--trust-node-blocks",
)
assert until(lambda: "fresh" in output("pool"), 10)
time.sleep(3)
chain = list(blocks(1000, 41))
for block, raw in chain[:-1]:
    assert submit(raw).returncode == 0 and until(lambda: f"tip {block}" in output("pool"), 5)

sh(
    "nft 'add table ip t; add chain ip t in { type filter hook input priority 0; }; add rule ip t"
    " in ip saddr 10.9.0.2 drop; add rule ip t in ip daddr 10.9.0.2 drop'"
)
if CONTROL:
    assert until(lambda: "route: hidden" in output("pool"), 15)
node = PeerNode()
node.connect()
assert until(lambda: "route: hidden" in output("pool"), 15) and submit(chain[-1][1]).returncode == 0
hangups, threading.excepthook = 0, lambda _: None


def caught_up():
    global hangups
    if output("pool").count("is disconnected") > hangups:
        hangups += 1
        node.links.clear()
        node.connect()  # As a node does when the bridge hangs up.
    if len(node.bodies) == len(chain):
        node.take(chain[-1][1])
    return node.tip() == chain[-1][0]


good = until(caught_up, 80)
told = [
    line[24:150]
    for line in output("pool").split("\n")
    if re.search("status:|route:|connected|tip .* 41", line)
][-6:]
verdict(
    good,
    (
        f"after up to 80 s the node is at height {len(node.chain) - 1} of {len(chain)}; the bridge:"
        f" {told}"
    ),
)
