#!/usr/bin/python3
"""Among real BIRD routers, one pinned session is shut down. The two relays' metrics must show what
the alert TesseraPinDown goes by, for that way alone, and no longer once the pin is back.
"""
# Variant: --ipv6
import re

from kit.harness import until, verdict
from kit.routers import CHANNEL, As, pinned_hosts, start_relays, start_routers


def gauge(page, name):
    return dict(re.findall(rf'(?m)^tessera_relay_{name}{{.*peer="(\d)".*}} (\d+)', page))


def ways():
    """For each relay and peer, whether the way is longer than it has been."""
    pages = [host.sh("curl -s 127.0.0.1:8402/metrics") for host in hosts]
    return {
        (i, int(peer)): int(hops) > int(gauge(page, "peer_fewest_hops")[peer])
        for i, page in enumerate(pages)
        for peer, hops in gauge(page, "peer_hops").items()
    }


def shows(*longer):
    due = {(i, j): (i, j) in longer for i in range(3) for j in range(3) if i != j}
    return until(lambda: ways() == due, 30)


transit = As(65001)
hosts = pinned_hosts(3, transit)
start_routers(hosts, transit)
start_relays(hosts)
assert shows(), ways()
hosts[0].birdc(f"disable tessera_as{hosts[1].asn}_{CHANNEL}")
seen = shows((0, 1), (1, 0))
hosts[0].birdc(f"enable tessera_as{hosts[1].asn}_{CHANNEL}")
verdict(seen and shows(), f"seen: {seen}; at the end: {ways()}")
