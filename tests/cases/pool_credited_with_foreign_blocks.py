#!/usr/bin/python3
"""A pool counts as the miner of its own blocks only. It submits its first to the bridge, and its
last to the node. Between them, the node hears other miners' blocks before the relays do.

With --control those miners submit to the relays themselves, with no key.
"""
import json
import time
import urllib.request

from kit import chain
from kit.harness import CONTROL, DIR, bridge, rpc_body, verdict
from kit.operators import command, height, save, soon, status
from kit.peer_node import PeerNode

bridge("--key", DIR / "net/pool.key")
node = PeerNode()
node.connect()
assert soon(lambda: node.links, 5)
blocks, real_key = [chain.mine(chain.GENESIS)], chain.key
chain.key = lambda _: real_key(1)  # The other miners have another payee.
blocks += chain.empty_chain(3, blocks[0])
chain.key = real_key
blocks += chain.empty_chain(1, blocks[-1])
urllib.request.urlopen("http://127.0.0.1:8404", rpc_body(blocks[0].raw).encode()).read()
assert soon(lambda: node.tip() == blocks[0].hash, 5)
for block in blocks[1:]:
    save([block]) if CONTROL and block != blocks[-1] else node.take(block.raw)
    assert soon(lambda: height(0) == block.height and node.tip() == block.hash, 10)
time.sleep(10)  # The pool's reports could claim them too.
miners = [json.loads(command(0, "block", each.hash, "--json").stdout)["pool"] for each in blocks]
counted = max(status(i)["pools"][0]["blocks"] for i in range(2))
verdict(
    list(map(bool, miners)) == [True, False, False, False, True] and counted <= 2,
    f"the miners: {miners}; a relay counts {counted} for the pool",
)
