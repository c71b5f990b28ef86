#!/usr/bin/python3
"""A block that pool software submits to the bridge counts as that pool's.

The pool has a new payee in each block. It gives each to its node, and 20 ms later to the bridge's
port, while no relay has it yet (they are 100 ms away). --late: once it has come back from
them. --control: to the bridge first.
"""
# Variant: --late
import json
import sys
import time
import urllib.request

from kit import chain
from kit.delay import delay
from kit.harness import CONTROL, DIR, bridge, rpc_body, verdict
from kit.operators import command, height, soon, status
from kit.peer_node import PeerNode

delay([f"{side} 127.9.0.2 ipproto udp" for side in ("to", "from")], 0.1)
open("/proc/sys/net/ipv4/conf/far/route_localnet", "w").write("1")
bridge("--key", DIR / "net/pool.key", "--bind", "127.9.0.2")
node = PeerNode()
node.connect()
assert soon(lambda: node.links, 5)
blocks, real_key = [chain.GENESIS], chain.key
for n in range(1, 6):
    chain.key = lambda _: real_key(n)
    blocks.append(chain.mine(blocks[-1]))
for block in blocks[1:]:
    if not CONTROL:
        node.take(block.raw)
        time.sleep(1 if "--late" in sys.argv else 0.02)
    urllib.request.urlopen("http://127.0.0.1:8404", rpc_body(block.raw).encode()).read()
    assert soon(lambda: height(0) == block.height and node.tip() == block.hash, 10)
    time.sleep(0.5)
time.sleep(10)
miners = [json.loads(command(0, "block", b.hash, "--json").stdout)["pool"] for b in blocks[1:]]
counted = max(status(i)["pools"][0]["blocks"] for i in range(2))
verdict(all(miners), f"the miners: {miners}; a relay counts {counted} for the pool")
