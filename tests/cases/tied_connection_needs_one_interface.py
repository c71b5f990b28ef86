#!/usr/bin/python3
"""A bridge with a hidden address reaches a far node whose answers come by another interface than
the calls leave by, as is usual with BGP. The node must be dialled within 10 s.

--control: the pool has no hidden address.
"""
import select
import socket

from kit.followers import relays_for_other_hosts
from kit.harness import CONTROL, known_bug, sh, verdict
from kit.hidden import PoolsHost, pools_status

FAR = "10.20.0.5"

known_bug("hidden-5357")
relays_for_other_hosts()
host = PoolsHost(100, 100, 100)
for run_there in sh, host.sh:
    run_there("for f in /proc/sys/net/ipv4/conf/*/rp_filter; do echo 0 > $f; done")
sh(f"ip addr add {FAR}/32 dev lo")
sh(f"ip route add 10.9.0.2 via 10.9.2.2 table 7 && ip rule add from {FAR} table 7")
node = socket.create_server((FAR, 8333))
hidden = () if CONTROL else ("--hidden-bind", "10.9.1.2")
host.start("--bind", "10.9.0.2", "--connect", f"{FAR}:8333", *hidden)
is_dialled = bool(select.select([node], [], [], 10)[0])
verdict(is_dialled, f"the node is dialled: {is_dialled}", pools_status()["route"] == "relay")
