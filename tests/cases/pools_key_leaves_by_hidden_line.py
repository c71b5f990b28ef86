#!/usr/bin/python3
"""At its hidden address a pool looks like any node. The first line has only IPv4. The hidden line
has IPv6 too, with two addresses in one /64, as with privacy extensions. The bridge gets one address
of that line as `--hidden-bind`, and no `--bind`. It must show its key only by the first line.

--named: `--bind` names the other IPv6 address too, which must be refused.
--control: it gets the first line's address as `--bind`.
"""
# Variant: HIDDEN=10.9.1.2
# Variant: --named
import os
import re
import sys

from kit.bridges import relay_height
from kit.followers import padded_chain
from kit.harness import CONTROL, ROSTER, init, move_relays_to, output, ready, relay, settings, sh
from kit.harness import until, verdict
from kit.hidden import PoolsHost, count_packets, exposed

HIDDEN, SIBLING = os.environ.get("HIDDEN", "[2001:db8:7:1::9]"), "2001:db8:7:1:8c3e:51ff:fe20:4d17"

init()
move_relays_to("10.8.0.1", "10.8.0.2")
first = r'(?m)^addresses = \["10.8.0.(\d):(\d+)"'
ROSTER.write_text(re.sub(first, r'\g<0>, "[2001:db8:8::\1]:\2"', ROSTER.read_text()))
for i in range(2):
    sh(f"ip addr add 2001:db8:8::{i + 1}/128 dev lo nodad")
    settings(i).write_text(re.sub(r"(?m)^(mesh_)?listen = .*\n", "", settings(i).read_text()))
    relay(i)
assert ready()
host = PoolsHost(100, 100)
sh("ip addr add 2001:db8:7:1::1/64 dev v1 nodad")
for address in "2001:db8:7:1::9", SIBLING:
    host.sh(f"ip addr add {address}/64 dev eth1 nodad")
host.sh(f"ip -6 route add default via 2001:db8:7:1::1 src {SIBLING}")
from_sibling = count_packets(f"ip6 saddr {SIBLING} meta l4proto udp")

if "--named" in sys.argv:
    bridge = host.start("--hidden-bind", HIDDEN, "--bind", "10.9.0.2", "--bind", f"[{SIBLING}]")
    verdict(bridge.poll() == 2 and "is on the line of" in output("bridge"), output("bridge"))
host.bridge("--hidden-bind", HIDDEN, *("--bind", "10.9.0.2") * CONTROL)
host.cut(0)
host.submit(padded_chain(1, 500_000)[0])
assert until(lambda: relay_height(0) == 1, 30)
verdict(
    from_sibling() == 0 and exposed(),
    f"{from_sibling()} datagrams came from beside the hidden address; told as exposed: {exposed()}",
)
