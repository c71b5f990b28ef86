#!/usr/bin/python3
"""A pool that peers with a relay's host keeps that way beside a hidden address. Relay 0 is reached
by transit, and relay 1 by a peering link in both directions. A hijack cuts the transit. The pool's
block must get out, and expose nothing.

--both: the hijack of the relays' prefixes cuts the hidden line too.
--one-way: nothing is cut. Both relays are called by transit, and answer by the peering link.
--control: the pool has no hidden address.
"""
# Variant: --both
# Variant: --one-way
import sys
import time

from kit.bridges import relay_height
from kit.followers import padded_chain, relays_for_other_hosts
from kit.harness import CONTROL, output, sh, until, verdict
from kit.hidden import PoolsHost, exposed

relays_for_other_hosts()
host = PoolsHost(100, 100, 100)
for run_there in sh, host.sh:
    run_there("for f in /proc/sys/net/ipv4/conf/*/rp_filter; do echo 0 > $f; done")
sh("ip route add 10.9.0.2 via 10.9.2.2 table 7 && ip rule add from 10.8.0.2 table 7")
if "--one-way" in sys.argv:
    sh("ip rule add from 10.8.0.1 table 7")
else:
    host.sh("ip route add 10.8.0.2 via 10.9.2.1")
hidden = () if CONTROL else ("--hidden-bind", "10.9.1.2")
(host.start if CONTROL else host.bridge)("--bind", "10.9.0.2", *hidden)
if "--one-way" not in sys.argv:
    for line in "v0", *["v1"] * ("--both" in sys.argv):
        sh(f"nft 'add rule ip lines in iif {line} drop; add rule ip lines out oif {line} drop'")
time.sleep(8)
(block,) = padded_chain(1, 1000)
host.submit(block)
is_out = until(lambda: relay_height(0) == 1, 15)
time.sleep(2)
routes = [line.split("route: ")[1] for line in output("bridge").splitlines() if "route: " in line]
verdict(
    is_out and (CONTROL or not exposed()) and routes[-1].startswith("relay"),
    f"the block is out: {is_out}; exposed {[] if CONTROL else exposed()}; routes {routes}",
)
