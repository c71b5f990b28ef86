#!/usr/bin/python3
"""`submitblock` says "duplicate" only of a block that the relays or the node had before that call.
One of two relays is down, and the node's RPC is 1 s late, so the node gets the new block from the
bridge's peer port first. With --control the RPC is prompt.
"""
import time

from kit.bridges import call, node, node_rpc, save, start_bridge, stop
from kit.chain import empty_chain
from kit.door import Door
from kit.harness import CONTROL, init, ready, relay, until, verdict

init()
relay(0)
second = relay(1)
assert ready()
start_bridge("--rpc", 8404, *node_rpc(9001))
node(9000, 8403)
door = Door(9001, 9000)
parent, own = empty_chain(2)
assert save([parent]).returncode == 0 and until(lambda: call(9000, "getblockcount") == 1, 10)
time.sleep(3)

stop(second)
door.delay = 0 if CONTROL else 1
answer = call(8404, "submitblock", own.raw.hex())
assert call(9000, "getbestblockhash") == own.hash
verdict(answer is None, f"the block is the node's tip, and its only submitblock got {answer!r}")
