#!/usr/bin/python3
"""Whatever the host's routes, the bridge sends nothing else by the hidden line (pools.md). That
line has a spare default route. Its interface is made anew, as by PPP or a modem that is plugged in
again, and gets another address. The first line's link then goes down, and the pool finds a block.

--control: the interface stays, and only gets the other address.
"""
import time

from kit.followers import padded_chain, relays_for_other_hosts
from kit.harness import CONTROL, sh, verdict
from kit.hidden import PoolsHost, count_packets, exposed

relays_for_other_hosts()
host = PoolsHost(100, 100)
host.sh("ip route add default via 10.9.1.1 metric 200")
host.bridge("--bind", "10.9.0.2", "--hidden-bind", "10.9.1.2")
if CONTROL:
    host.sh("ip addr flush dev eth1")
else:
    pid = host.there[1].split("/")[2]
    sh(f"ip link del v1 && ip link add name v1 type veth peer name eth1 netns {pid}")
    sh("ip link set dev v1 up && ip addr add 10.9.1.1/24 dev v1")
host.sh("ip link set dev eth1 up && ip addr add 10.9.1.3/24 dev eth1")
host.sh("ip route replace default via 10.9.1.1 metric 200")
leaked = count_packets("iif v1 ip saddr 10.9.0.2 meta l4proto udp")
host.sh("ip link set dev eth0 down")
time.sleep(6)
host.submit(padded_chain(1, 500_000)[0])
time.sleep(5)
verdict(
    leaked() == 0,
    f"{leaked()} packets of the pool's took the hidden line, and told as exposed are {exposed()}",
)
