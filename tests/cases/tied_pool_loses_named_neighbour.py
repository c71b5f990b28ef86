#!/usr/bin/python3
"""A pool with a hidden address still reaches the neighbour that it names (pools.md, "In a
hijack"). That is a volunteer on a private link, the host's third interface. Neither line reaches
the relays, as their prefixes are hijacked. The pool's block must get out through the volunteer.

--same-host: the volunteer runs on the pool's host, and has a way of its own.
--control: the pool has no hidden address.
"""
# Variant: --same-host
import sys
import time

from kit.bridges import relay_height
from kit.followers import padded_chain, relays_for_other_hosts
from kit.harness import CONTROL, output, sh, state, until, verdict
from kit.hidden import PoolsHost
from kit.tcp import follower

relays_for_other_hosts()
host = PoolsHost(100, 100, 100)
if "--same-host" in sys.argv:
    named = "10.9.2.2:8405"
    follower("volunteer", "--bind", "10.9.2.2", "--serve", named, before=host.there)
else:
    named = "10.9.2.1:8405"
    follower("volunteer", "--serve", named)
assert until(lambda: state("volunteer") == "fresh", 15)
hidden = () if CONTROL else ("--hidden-bind", "10.9.1.2")
(host.start if CONTROL else host.bridge)("--bind", "10.9.0.2", "--neighbour", named, *hidden)
time.sleep(2)
sh(
    "nft 'add rule ip lines in ip saddr { 10.9.0.2, 10.9.1.2 } ip daddr 10.8.0.0/24 drop;"
    " add rule ip lines out ip saddr 10.8.0.0/24 ip daddr { 10.9.0.2, 10.9.1.2 } drop'"
)
sh("nft add rule ip lines in iif v0 ip daddr 10.9.2.0/24 drop")  # The link is private.
time.sleep(8)
(block,) = padded_chain(1, 1000)
host.submit(block)
is_out = until(lambda: relay_height(0) == 1, 15)
routes = [line.split("route: ")[1] for line in output("bridge").splitlines() if "route: " in line]
verdict(is_out, f"the relays {'have' if is_out else 'lack'} the block; routes {routes}")
