#!/usr/bin/python3
"""A pool's node gets the blocks that it asked for as a long outage began (K17, K32).

It is 40 behind, and asks while both addresses are cut. 800 blocks later the public one works again,
and the bridge starts from a checkpoint. --control leaves out --hidden-bind.
"""
from kit.bridges import save, start_bridge
from kit.followers import padded_chain
from kit.harness import CONTROL, DIR, output, until, verdict
from kit.neighbours import RELAYS, cut, relays, uncut
from kit.peer_node import PeerNode

relays()
best = padded_chain(840, 10)
cut("127.0.3.1", RELAYS)
hidden = [] if CONTROL else ["--hidden-bind", "127.0.3.1", "--trust-node-blocks"]
start_bridge("--key", DIR / "net/pool.key", "--bind", "127.0.2.1", *hidden)
assert save(best[:40]).returncode == 0
assert until(lambda: f"tip {best[39].hash}" in output("bridge"), 20)
cut("127.0.2.1", RELAYS)
node = PeerNode()
node.connect()
assert save(best[40:]).returncode == 0
assert until(lambda: "route: none" in output("bridge"), 20)
uncut("127.0.2.1", RELAYS)
good = until(lambda: len(node.bodies) == len(best), 40)
verdict(good, f"the node has {len(node.bodies)} of {len(best)} blocks")
