#!/usr/bin/python3
"""`drain` returns in about 8 s unless clients have nowhere else to go.

Eight nodes' own lines drop large datagrams, from both relays alike, so they lack a block and the
drained relay is of no more use to them than the other. --control: their lines are sound.
"""
import time

from kit.followers import Run, padded_chain, relays_for_other_hosts
from kit.harness import CONTROL, sh, until, verdict
from kit.operators import command, save

relays_for_other_hosts()
for i in range(8):
    sh(f"ip addr add 10.16.{i}.1/32 dev lo")
nodes, blocks = [Run("--bind", f"10.16.{i}.1") for i in range(8)], padded_chain(2, 200_000)
save(blocks[:1])
assert until(lambda: all(node.at(blocks[0]) for node in nodes), 20)
if not CONTROL:
    sh("nft 'add table inet cut; add chain inet cut in { type filter hook input priority 0; }'")
    sh("nft 'add rule inet cut in ip daddr 10.16.0.0/16 meta length > 1000 drop'")
save(blocks[1:])
time.sleep(5)
began, result = time.monotonic(), command(0, "drain")
took = time.monotonic() - began
verdict(result.returncode == 0 and took < 16, f"exit {result.returncode} after {took:.0f} s")
