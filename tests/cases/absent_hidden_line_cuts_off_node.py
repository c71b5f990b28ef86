#!/usr/bin/python3
"""A hidden line that is down at the start costs the pool nothing but that line. The
pool's node is behind a router on a private link, the host's third interface. The hidden address
has not come yet. The node must be given a new block within 15 s.

--on-the-line: the hidden line is up, and the node is on its LAN. The bridge must work or refuse.
--control: the hidden address is there at the start.
"""
# Variant: --on-the-line
import sys

from kit import chain
from kit.bridges import save
from kit.followers import relays_for_other_hosts
from kit.harness import CONTROL, output, sh, until, verdict
from kit.hidden import PoolsHost
from kit.pools import FullerNode

ON_LINE = "--on-the-line" in sys.argv and not CONTROL
NODE = "10.9.1.1" if ON_LINE else "10.20.0.5"

relays_for_other_hosts()
host = PoolsHost(100, 100, 100)
blocks = chain.empty_chain(1)
node = FullerNode(8332, blocks)
sh("ip addr add 10.20.0.5/32 dev lo && echo 1 > /proc/sys/net/ipv4/conf/all/route_localnet")
sh(
    "nft 'add chain ip lines nat { type nat hook prerouting priority -100; };"
    " add rule ip lines nat iif != v0 tcp dport 8332 dnat to 127.0.0.1'"  # It is private.
)
host.sh("ip route add 10.20.0.0/16 via 10.9.2.1")
if not CONTROL and not ON_LINE:
    host.sh("ip addr del 10.9.1.2/24 dev eth1")
flags = "--bind", "10.9.0.2", "--hidden-bind", "10.9.1.2", "--node-rpc", f"http://{NODE}:8332"
bridge = host.start(*flags)
assert save(blocks).returncode == 0
has_it = until(lambda: node.chain[-1] == blocks[0].hash, 15)
said = [line for line in output("bridge").splitlines() if NODE in line][:2]
verdict(has_it or bridge.poll() == 2, f"the node has the block: {has_it}; the bridge says {said}")
