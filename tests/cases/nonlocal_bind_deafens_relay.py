#!/usr/bin/python3
"""A relay behind NAT must answer clients with its default `listen`, also where ip_nonlocal_bind is
1, as on hosts with keepalived or HAProxy. --control leaves it at 0.
"""
import re

from kit.chain import empty_chain
from kit.harness import (
    CONTROL,
    DIR,
    ROSTER,
    init,
    move_relays_to,
    other_host,
    ready,
    relay,
    sh,
    start,
    verdict,
)

init()
move_relays_to("10.9.0.1", "10.9.0.1")
head, first, second = ROSTER.read_text().split("[[relay]]")
# Relay 0's clients come by a translated address. Its mesh is on the private network.
first = re.sub(r'(?m)^addresses = \["10.9.0.1', 'addresses = ["192.0.2.9', first)
ROSTER.write_text("[[relay]]".join([head, first.replace("10.9.0.1", "10.9.0.2"), second]))
server, user = other_host(0), other_host(1)
sh(
    "nft 'add table ip nat; add chain ip nat in { type nat hook prerouting priority -100; };"
    " add rule ip nat in ip daddr 192.0.2.9 dnat to 10.9.0.2'"
)
if not CONTROL:
    sh(" ".join(server) + " sh -c 'echo 1 >/proc/sys/net/ipv4/ip_nonlocal_bind'")
relay(0, before=server)
relay(1)
assert ready()

(DIR / "block.raw").write_bytes(empty_chain(1)[0].raw)
flags = "--roster", ROSTER, "--relay", 0, "--timeout", 6, DIR / "block.raw"
code = start("submit", "tessera-client", "submit", *flags, before=user).wait()
verdict(code == 0, f"the relays are ready, and a submit to relay 0 exits with {code}")
