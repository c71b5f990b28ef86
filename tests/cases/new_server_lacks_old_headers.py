#!/usr/bin/python3
"""A server fetches any block that a neighbour asks for, while the relays have it.

The server has started lately, so its headers begin at a checkpoint. A follower was stopped while it
caught up, and a bridge's node is 300 blocks behind. Both clients have the headers, and are now cut
off from the relays. With --control the server has run since the first block.
"""
import os
import time

from kit.bridges import save, start_bridge
from kit.followers import Run, padded_chain, spans, untold
from kit.harness import CONTROL, DIR, output, sh, until, verdict
from kit.neighbours import RELAYS, cut, relays
from kit.peer_node import PeerNode

# The first block that this node lacks is the server's checkpoint.
# Variant: NODE_HAS=863

relays()
serving = ["--bind", "127.0.1.1", "--serve", "127.0.1.1:8405"]
flags = ["--bind", "127.0.2.1", "--neighbour", "127.0.1.1:8405"]
server = Run(*serving) if CONTROL else None
start_bridge(*flags)
best = padded_chain(700, 10)
best += padded_chain(305, 20_000, best[-1])
runs = [Run(*flags, "--state", DIR / "state")]
assert save(best[:700]).returncode == 0 and until(lambda: runs[0].at(best[699]), 20)
time.sleep(2)
runs[0].end()
assert save(best[700:1000]).returncode == 0
time.sleep(3)
server = server or Run(*serving)
assert until(lambda: server.at(best[999]) and f"tip {best[999].hash}" in output("bridge"), 20)

sh("ip link set lo gso_max_segs 1")
sh("tc qdisc add dev lo root tbf rate 10mbit burst 64kb latency 100ms")
runs.append(Run(*flags[:2], "--relays-only", "--state", DIR / "state"))
assert until(lambda: len(runs[1].of("block")) > 20, 20)
runs[1].end()
sh("tc qdisc del dev lo root")

cut("127.0.2.1", RELAYS)
node = PeerNode()
for block in best[: int(os.environ.get("NODE_HAS", 700))]:
    node.take(block.raw)
node.connect()
alone = "NODE_HAS" not in os.environ or until(lambda: len(node.bodies) >= 1000, 30)
runs.append(Run(*flags, "--state", DIR / "state"))
for block in best[1000:]:
    assert save([block]).returncode == 0
    until(lambda: len(node.bodies) >= block.height and runs[2].at(block), 12)
lacking = untold(runs, best[700:])
verdict(
    alone and not lacking and len(node.bodies) == len(best),
    f"the follower is {runs[2].state()} and lacks {spans(lacking)}; the node has"
    f" {len(node.bodies)} of {len(best)} blocks; it needed no help from the follower: {alone}",
)
