#!/usr/bin/python3
"""`hashblock` never names a block with less work than before, across restarts too with --state.

While the relays are out of reach, the pool's host restarts. Its bcoin has lost its blocks, and gets
them again elsewhere. --control: only the node restarts, and not the bridge.
"""
import signal
import time

from kit.bridges import cut, give, node, node_rpc, ports, save, start_bridge, stop
from kit.chain import empty_chain
from kit.harness import CONTROL, DIR, init, output, ready, relay, until, verdict
from kit.pools import subscribe, template


def listen():
    subscribe(
        8405, lambda topic, body: topic == "hashblock" and told.append(heights.get(body.hex(), 0))
    )


init(), relay(0), relay(1)
own, blocks, told = node(9000), empty_chain(10), []
heights = {block.hash: block.height for block in blocks}
assert ready(30)
flags = "--state", DIR / "state", "--rpc", 8404, "--zmq", 8405, *node_rpc(9000)
assert save(blocks[:9]).returncode == 0
bridge = start_bridge(*flags)
listen()
assert save(blocks[9:]).returncode == 0
assert until(lambda: 10 in told and template(8404)["height"] == 11, 30)
cut(*ports("addresses"))
stop(own)
if not CONTROL:
    stop(bridge, signal.SIGTERM)
node(9000)
give(9000, blocks[:4])
if not CONTROL:
    start_bridge(*flags, fresh=False)
assert until(lambda: "route: none" in output("bridge"), 30)
CONTROL or listen()
template(8404)
for block in blocks[4:8]:
    give(9000, [block])
    time.sleep(2)
verdict(told == sorted(told), f"hashblock named the blocks of heights {told}")
