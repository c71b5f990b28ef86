#!/usr/bin/python3
"""With external validators, a node's branch with more work reaches the relays through a volunteer.

The bridge's node moves to a branch of 21 blocks of 100 KB that replaces 20. The bridge's only way
is a volunteer's TCP port, on loopback. The relays must have the branch within 45 s. With WAY=udp
the bridge is cut off from the relays, and has the volunteer as a UDP neighbour, on an uplink of
5 Mbit/s. The branch then has 13 blocks of 900 KB, which take that line 20 s.

With --control the relays validate by themselves, and all else is the same.
"""
# Variant: WAY=udp
import os
import socket
import time

from kit import api, tcp
from kit.bridges import node, relay_height, save, validate_by
from kit.followers import padded_chain
from kit.harness import CONTROL, ROSTER, init, other_host, output, ready, relay
from kit.harness import sh, start, until, verdict
from kit.peer_node import PeerNode

BY_UDP = os.environ.get("WAY") == "udp"
DEPTH, SIZE = (12, 900_000) if BY_UDP else (20, 100_000)
init()
for i in range(2):
    if not CONTROL:
        node(9000 + i)
        validate_by(i, 9000 + i)
    relay(i)
assert ready(20)
main = padded_chain(10 + DEPTH, 1000)
branch = padded_chain(DEPTH + 1, SIZE, main[9], tag=1)
assert save(main).returncode == 0
tcp.volunteer("volunteer", "10.20.0.1", "--metrics", api.PORT)

# The relays listen on this host's loopback, so the other host does not reach them.
there = other_host()
if BY_UDP:
    sh(f"{' '.join(there)} tc qdisc add dev eth0 root tbf rate 5mbit burst 16kb latency 100ms")
way = "10.20.0.1:8405" if BY_UDP else f"tcp://10.20.0.1:{tcp.PORT}"
flags = "--roster", ROSTER, "--neighbour", way, "--listen", "10.9.0.2:8403"
start("bridge", "tessera-client", "bridge", *flags, before=there)
assert until(lambda: "status: fresh" in output("bridge"), 15)

peer = PeerNode(follows=False)
for block in main[:10] + branch:
    peer.take(block.raw)
began = time.monotonic()
peer.greet(socket.create_connection(("10.9.0.2", 8403)))
got = until(lambda: relay_height(0) == relay_height(1) == branch[-1].height, 45)
lines = api.get("/metrics")[1].decode().splitlines()
carried = [line.split()[1] for line in lines if line.startswith("tessera_bridge_carried_blocks")]
verdict(
    got,
    f"the relays {'had' if got else 'lacked'} the branch after {time.monotonic() - began:.0f} s;"
    f" the volunteer fetched {carried[0]} bodies for its {len(branch)} blocks",
)
