#!/usr/bin/python3
"""Both addresses may share an interface "and one router, which must then keep the lines apart"
(pools.md). The router has an address in each of the two networks, and the host has the manual's
two commands. The bridge must start.

--control: the hidden address's route names the router by its other address.
"""
from kit.followers import relays_for_other_hosts
from kit.harness import CONTROL, output, sh, verdict
from kit.hidden import PoolsHost

relays_for_other_hosts()
host = PoolsHost(100)
sh("ip addr add 10.7.0.1/24 dev v0")
host.sh("ip addr add 10.7.0.7/24 dev eth0 && ip rule add from 10.7.0.7 table 2")
host.sh(f"ip route add default via {'10.9.0.1' if CONTROL else '10.7.0.1'} table 2")
bridge = host.start("--bind", "10.9.0.2", "--hidden-bind", "10.7.0.7")
verdict(bridge.poll() is None, f"exit {bridge.poll()}: {output('bridge').splitlines()[-1]}")
