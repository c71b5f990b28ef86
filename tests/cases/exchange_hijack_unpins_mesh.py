#!/usr/bin/python3
"""With the files of `tessera-plan routers`, no hijack comes between the relays. A stranger takes
their prefixes, the LAN of the exchange on which they meet, and its parts down to each router's
address. The sessions are then restarted. A wider route that holds the LAN must still be taken.

With --length the sheet gives the LAN's, and a part of it with no pinned router is refused too.
--control: the stranger announces only the relays' prefixes.
"""
# Variant: --ipv6
# Variant: --length
# Variant: --ipv6 --length
import ipaddress
import sys

from kit.harness import CONTROL, until, verdict
from kit.routers import LAN, As, hijack, ip, pinned_hosts, start_routers, ways_between

LENGTH = "--length" in sys.argv
lan = ipaddress.ip_network(ip(LAN))
transit = As(65001)
thief = As(64666).buys_from(transit)
hosts = pinned_hosts(3, transit, f"/{lan.prefixlen}" if LENGTH else "")
start_routers(hosts, transit, thief)

# No link of IPv6 is larger than a /48 unless the sheet says so.
shortest = lan.prefixlen if LENGTH or lan.version == 4 else 48
parts = {
    str(ipaddress.ip_network((host.router, length), strict=False))
    for host in hosts
    for length in range(shortest, lan.max_prefixlen + 1)
}
parts |= {ip("100.100.2.0/24")} if LENGTH else set()
wider = str(lan.supernet(1)) if LENGTH else ip("100.96.0.0/12")
taken = [host.prefixes[0] for host in hosts] + ([] if CONTROL else sorted(parts))
hijack(thief, transit, taken)
hijack(thief, transit, [*taken, wider])
takes_wider = until(lambda: all(wider in host.origins() for host in hosts), 20)
accepted = sorted(parts & hosts[0].origins().keys())
for host in hosts:
    host.birdc('disable "tessera_*"')
assert until(lambda: ways_between(hosts) == {"transit"}, 10)
for host in hosts:
    host.birdc('enable "tessera_*"')
pinned = until(lambda: ways_between(hosts) == {"exchange"}, 20)
verdict(
    pinned and takes_wider and not accepted,
    f"pinned: {pinned}; {wider} is taken: {takes_wider}; of the LAN: {accepted or 'nothing'}",
)
