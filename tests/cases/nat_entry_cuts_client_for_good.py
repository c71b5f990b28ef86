#!/usr/bin/python3
"""A running client must get blocks again when its router has a new outside address (P2). The
router keeps each UDP flow's old translation while that flow has traffic, so only a new local port
gets through. With --early the router keeps its address, but forwards for a while before it has its
NAT rule, as after a power cut. With --neighbour the client reaches only a serving client, and with
--bound it is bound to its address. With --control the router forgets its flows with the address.
"""
# Variant: --early
# Variant: --neighbour
# Variant: --bound
import sys
import time

from kit.arrivals import delays, settled, two_relays
from kit.harness import CONTROL, sh, until, verdict
from kit.homes import home, on, renumber, translate
from kit.neighbours import padded
from kit.tcp import volunteer

two_relays()
router, host = home()
flags = ["--bind", "192.168.1.2"] if "--bound" in sys.argv else []
if "--neighbour" in sys.argv:
    volunteer("volunteer", "10.7.0.1")
    flags = ["--neighbour", "10.7.0.1:8405", "--relays-only"]
    on(router, "ip route add blackhole 10.8.0.0/24")
translate(router, "masquerade" if CONTROL else "snat to 10.9.0.2")
node, tip = settled(*flags, before=host)

renumber(router, "10.9.0", 2, 3)
sh("ip route add blackhole 10.9.0.2/32")
if "--early" in sys.argv and not CONTROL:
    # Each port that the client tries meanwhile gets an entry that translates nothing.
    translate(router, "accept")
    assert until(lambda: node.state() == "stale", 10)
    time.sleep(3)
translate(router, "masquerade" if CONTROL else "snat to 10.9.0.3")

[took] = delays([node], padded(tip, 500_000), 20)
verdict(took < 5, f"a block that was mined at the change took {took} s; it said {node.states}")
