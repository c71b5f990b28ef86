#!/usr/bin/python3
"""Only one relay drains at a time, also if two are told at once. A cancel makes way for the next.

With --left a node reaches only relay 0, and `drain` must say so once it gives up.
"""
# Variant: --left
import sys

from kit.chain import empty_chain
from kit.followers import Run, relays_for_other_hosts
from kit.harness import output, settings, sh, start, until, verdict
from kit.operators import command, said, save, status

relays_for_other_hosts()
sh("ip addr add 10.16.0.1/32 dev lo")
if "--left" in sys.argv:
    sh("nft 'add table inet cut; add chain inet cut in { type filter hook input priority 0; }'")
    sh("nft add rule inet cut in ip saddr 10.16.0.1 ip daddr 10.8.0.2 drop")
node = Run("--bind", "10.16.0.1")
save(blocks := empty_chain(1))
assert until(lambda: node.at(blocks[0]), 20)
if "--left" in sys.argv:
    told = said(command(0, "drain"))
    words = "exit 1", "1 client is served by no other relay", "10.16.0.0/24"
    verdict(all(each in told for each in words), told)

drains = [start(f"drain-{i}", "tessera-relay", "drain", "--config", settings(i)) for i in (0, 1)]
codes = [drain.wait(70) for drain in drains]
assert codes.count(0) == 1, [output("drain-0"), output("drain-1")]
first = codes.index(0)
refusals = [output(f"drain-{1 - first}"), said(command(1 - first, "drain"))]
serves = not status(1 - first)["draining"]
assert command(first, "drain", "--cancel").returncode == 0
assert until(lambda: status(1 - first).get("draining_peer") is None, 10)
later = command(1 - first, "drain")
verdict(
    all(f"relay {first} is draining" in each for each in refusals)
    and serves
    and later.returncode == 0,
    f"the second was told {refusals}, and serves: {serves}; after the cancel: {said(later)}",
)
