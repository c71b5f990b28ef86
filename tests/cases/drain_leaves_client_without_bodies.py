#!/usr/bin/python3
"""`drain` keeps a client whose path to its only other relay carries no block data.

Relay 1's large packets to a node are dropped, by UDP and TCP, as by a hijacker on that path. Relay
0 is drained with relay.toml, and a block comes. With --stopped it is stopped first, if `drain` has
returned. --control: all of relay 1's packets are dropped.
"""
# Variant: --stopped
import sys
import time

from kit.followers import Run, padded_chain, relays_for_other_hosts
from kit.harness import CONTROL, sh, until, verdict
from kit.neighbours import stop
from kit.operators import drain_waits, save, send

relays = relays_for_other_hosts()
sh("ip addr add 10.16.0.1/32 dev lo")
sh("nft 'add table inet cut; add chain inet cut in { type filter hook input priority 0; }'")
size = 0 if CONTROL else 1000
sh(f"nft 'add rule inet cut in ip saddr 10.8.0.2 ip daddr 10.16.0.1 meta length > {size} drop'")
blocks = padded_chain(4, 200_000)
node = Run("--bind", "10.16.0.1")
for block in blocks[:-1]:
    save([block])
    assert until(lambda: node.at(block), 20)
    time.sleep(2)
waits = drain_waits(0)
if "--stopped" in sys.argv and not waits:
    stop(relays[0])
time.sleep(5)
send(blocks[-1:])
served = until(lambda: node.at(blocks[-1]), 25)
verdict(served, f"drain waits: {waits}; the node got the block: {served}")
