#!/usr/bin/python3
"""A node that connects as the bridge starts is told NODE_NETWORK_LIMITED if the relays hold the
newest 288 blocks (K18).

They keep 300, and the tip takes 1.5 s on a 5 Mbit/s line. With --control it connects after the tip.
"""
import struct
import time

from kit import chain
from kit.bridges import save, start_bridge
from kit.harness import CONTROL, init, output, ready, relay, settings, sh, until, verdict
from kit.neighbours import padded
from kit.peer_node import PeerNode

init()
for i in range(2):
    settings(i).write_text("retain_blocks = 300\n" + settings(i).read_text())
    relay(i)
assert ready(20)
best = chain.empty_chain(1000)
best.append(padded(best[-1], 950_000))
assert save(best).returncode == 0
time.sleep(5)
sh("ip link set lo gso_max_segs 1")
sh("tc qdisc add dev lo root tbf rate 5mbit burst 64kb latency 100ms")
start_bridge(fresh=CONTROL)
assert until(lambda: "listening" in output("bridge"), 5)
node = PeerNode(follows=False)
node.connect()
assert until(lambda: "status: fresh" in output("bridge"), 15)
time.sleep(8)
bits = [
    struct.unpack_from("<Q", body, 4)[0] for command, body in node.heard if command == "version"
]
closed = ("closed", b"") in node.heard
verdict(bits[0] & 1024 or closed, f"service bits {bits[0]:#x}; the bridge hung up: {closed}")
