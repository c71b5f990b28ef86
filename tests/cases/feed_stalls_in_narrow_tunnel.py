#!/usr/bin/python3
"""A front must be fed over a path with an MTU of 1,280, although a firewall drops the ICMP messages
that say so. With --control those pass.
"""
from kit.arrivals import Node, delays
from kit.fronts import Site
from kit.harness import CONTROL, sh, until, verdict
from kit.neighbours import padded

site = Site(2)
sh("ip route add 10.9.1.2/32 dev v1 mtu 1280")
if not CONTROL:
    sh(
        "nft 'add table ip f; add chain ip f own { type filter hook output priority 0; };"
        " add rule ip f own icmp type destination-unreachable drop'"
    )
site.edit(site.roster, "move", "--relay", 0, "--address", "10.9.1.2:8400")
node = Node(roster=site.roster)
assert until(lambda: node.state() == "fresh", 10)
[took] = delays([node], padded(site.tip, 1_500_000), 10)
verdict(took < 5, f"a block of 1.5 MB took {took} s to a client of that front")
