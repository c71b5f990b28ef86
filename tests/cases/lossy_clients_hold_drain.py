#!/usr/bin/python3
"""`drain` returns if the clients have another relay (docs/fronts.md).

Thirty nodes reach both of two relays, but lose 40% of what they send. --control: no loss.
"""
import time

from kit.chain import empty_chain
from kit.followers import Run, relays_for_other_hosts
from kit.harness import CONTROL, output, sh, until, verdict
from kit.operators import drain_waits, save

relays_for_other_hosts()
for i in range(30):
    sh(f"ip addr add 10.16.{i}.1/32 dev lo")
nodes = [Run("--bind", f"10.16.{i}.1") for i in range(30)]
save(blocks := empty_chain(1))
assert until(lambda: all(node.at(blocks[0]) for node in nodes), 25)
time.sleep(3)
if not CONTROL:
    sh("nft 'add table inet cut; add chain inet cut in { type filter hook input priority 0; }'")
    sh("nft 'add rule inet cut in ip saddr 10.16.0.0/16 numgen random mod 10 < 4 drop'")
waits = drain_waits(0)
verdict(not waits and "Drained" in output("drain"), f"drain waits: {waits}; {output('drain')}")
