#!/usr/bin/python3
"""A pool counts as the miner only of the blocks that it submits to the bridge. Those that its node
has first may be its own or not, whoever they pay. They count as unknown.

It submits its first block to the bridge, and its last to the node. Between them, the node hears
other miners' blocks before the relays do. With --control those miners submit to the relays
themselves, with no key. --no-rpc: the pool submits both to the node, and the bridge has no --rpc.
"""
# Variant: --no-rpc
import json
import sys
import time

from kit import chain
from kit.bridges import call, start_bridge
from kit.harness import CONTROL, DIR, init, ready, relay, verdict
from kit.operators import command, height, save, soon, status
from kit.peer_node import PeerNode

RPC = "--no-rpc" not in sys.argv
init()
relay(0)
relay(1)
assert ready()
start_bridge("--key", DIR / "net/pool.key", *["--rpc", 8404] * RPC)
node = PeerNode()
node.connect()
assert soon(lambda: node.links, 5)
blocks, real_key = [chain.mine(chain.GENESIS)], chain.key
chain.key = lambda _: real_key(1)  # The other miners have another payee.
blocks += chain.empty_chain(3, blocks[0])
chain.key = real_key
blocks += chain.empty_chain(1, blocks[-1])
for block in blocks:
    if RPC and block == blocks[0]:
        call(8404, "submitblock", block.raw.hex())
    else:
        save([block]) if CONTROL and block in blocks[1:-1] else node.take(block.raw)
    assert soon(lambda: height(0) == block.height and node.tip() == block.hash, 10)
time.sleep(10)  # The pool's reports could claim them too.
found = [json.loads(command(0, "block", each.hash, "--json").stdout) for each in blocks]
mined, brought = ([bool(each[key]) for each in found] for key in ("pool", "brought_by"))
counts = [status(i)["pools"][0] for i in range(2)]
claimed, unknown = ([each[key] for each in counts] for key in ("blocks", "unknown_blocks"))
verdict(
    mined == [RPC, False, False, False, False]
    and brought == [True, *[not CONTROL] * 3, True]
    and max(claimed) == RPC
    and max(unknown) <= sum(brought) - RPC <= sum(unknown),
    f"mined: {mined}; brought: {brought}; the relays count {claimed}, and {unknown} as unknown",
)
