#!/usr/bin/python3
"""When the link of a pinned session fails, traffic takes the ordinary routes, and the pins return
with the link. The exchange's switch stops forwarding and keeps its ports up.

--control: the ports lose their carrier too.
"""
# Variant: --ipv6
from kit.harness import CONTROL, sh, until, verdict
from kit.routers import As, pinned_hosts, start_routers, ways_between

transit = As(65001)
hosts = pinned_hosts(3, transit)
start_routers(hosts, transit)

for host in hosts:
    sh(f"ip link set x{host.asn} {'down' if CONTROL else 'nomaster'}")
left = until(lambda: ways_between(hosts) == {"transit"}, 15)
for host in hosts:
    sh(f"ip link set x{host.asn} up master exchange")
back = until(lambda: ways_between(hosts) == {"exchange"}, 30)
verdict(left and back, f"traffic left the dead link: {left}; it came back: {back}")
