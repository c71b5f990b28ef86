#!/usr/bin/python3
"""A hidden address sends by its own line alone, and a line that comes back is used again. Each of
the two lines in turn is taken away and made anew, as PPP does. Meanwhile the hidden address stays
on the host, and its rule leads to an empty table.

--routers: both addresses are on one interface, each with its own router, which must be refused.
--control: the address goes with its line.
"""
# Variant: --routers
import sys

from kit.followers import relays_for_other_hosts
from kit.harness import CONTROL, output, sh, until, verdict
from kit.hidden import PoolsHost, count_packets, pools_status

PUBLIC, HIDDEN = "10.9.0.2", "10.9.1.2"


def routes_are(public, hidden):
    def holds():
        status = pools_status()
        return (status["route"], status["hidden"][0]["route"]) == (public, hidden)

    return until(holds, 20)


relays_for_other_hosts()
if "--routers" in sys.argv:
    host = PoolsHost(100)
    sh("ip link add name second link v0 type macvlan && ip link set dev second up")
    sh("ip addr add 10.9.1.1/24 dev second && echo 1 > /proc/sys/net/ipv4/conf/all/arp_ignore")
    host.sh(f"ip addr add {HIDDEN}/24 dev eth0 && ip rule add from {HIDDEN} table 2")
    host.sh("ip route add default via 10.9.1.1 table 2")
    bridge = host.start("--bind", PUBLIC, "--hidden-bind", HIDDEN)
    verdict(bridge.poll() == 2 and "an interface of its own" in output("bridge"), output("bridge"))

host = PoolsHost(100, 100)
strayed = count_packets(f"iifname v0 ip saddr {HIDDEN}")
host.bridge("--bind", PUBLIC, "--hidden-bind", HIDDEN)
host.sh("ip link del eth1" if CONTROL else "ip link set dev eth1 down")
assert routes_are("relay", "none")
if not CONTROL:
    host.sh("ip link del eth1")
host.plug(1)
is_back = routes_are("relay", "relay")
host.sh("ip link del eth0")
assert routes_are("hidden", "relay")
host.plug(0)
is_back &= routes_are("relay", "relay")
verdict(
    strayed() == 0 and is_back,
    f"{strayed()} packets of the hidden address took the public line; both work again: {is_back}",
)
