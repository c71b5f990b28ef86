#!/usr/bin/python3
"""A block that the node refuses stays a trouble, and the report does not say that the node had it
from another peer.

A real bcoin is set to halve the reward at height 4, so it refuses the relays' block 4, as a node
with other rules would. With --control it has the relays' rules. With --children two more blocks
come with block 4.
"""
# Variant: --children
import sys
import time

from kit.bridges import call, node, node_rpc, save
from kit.chain import empty_chain
from kit.harness import CONTROL, DIR, bridge, until, verdict
from kit.pools import report

node(9000, prelude="" if CONTROL else "bcoin.Network.primary.halvingInterval = 4;\n")
told = DIR / "troubles"
told.touch()
hook = f'echo "$TESSERA_ENDED $TESSERA_DETAIL" >>{told}'
bridge(*node_rpc(9000), "--state", DIR / "state", "--on-trouble", hook)
CHILDREN = "--children" in sys.argv
blocks = empty_chain(6 if CHILDREN else 4)
assert save(blocks[:3]).returncode == 0 and until(lambda: call(9000, "getblockcount") == 3, 10)
time.sleep(2)
assert save(blocks[3:]).returncode == 0
time.sleep(25 if CHILDREN else 12)
height, others = call(9000, "getblockcount"), report()["other_peer_first"]
assert height == (len(blocks) if CONTROL else 3)
lines = [line for line in told.read_text().splitlines() if "node" in line]
in_trouble = bool(lines) and lines[-1].startswith("0")
verdict(
    others == 0 and in_trouble == (height < 4),
    f"the node is at {height} of {len(blocks)}; other_peer_first {others}; troubles {lines}",
)
