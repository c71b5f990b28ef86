#!/usr/bin/python3
"""On a hijack's alert, the manual says to run `incidents` and check the prefixes that it names. A
stranger announces the relays' prefixes. The clients are then silent, as if their networks were
down, so the cause is unknown and the relays' prefixes are suspects.

--clients: it takes the clients' prefixes instead. --both: it takes those and relay 0's.
"""
# Variant: --clients
# Variant: --both --ipv6
import json
import sys

from kit.harness import DIR, ROSTER, until, verdict
from kit.operators import command, status
from kit.routers import As, hijack, ip, pinned_hosts, start_relays, start_routers

transit = As(65001)
thief = As(64666).buys_from(transit)
homes = [As(64801 + n, ip(f"198.18.{64 + n}.0/24")).buys_from(transit) for n in range(2)]
hosts = pinned_hosts(3, transit)
start_routers(hosts, transit, thief, *homes)
start_relays(hosts, homes, pools=["p0", "p1"])
for n, home in enumerate(homes):
    for last in range(1, 6):
        flags = "--roster", ROSTER, "--bind", home.host(ip(f"198.18.{64 + n}.{last}"))
        key = ("--key", DIR / f"p{n}.key") if last == 1 else ()
        home.start(f"client-{n}-{last}", "tessera-client", "follow", *flags, *key)


def is_watching():
    """A silence counts only from a report that came while the relays heard each other."""
    network = status(1)["network"]
    known = sum(network["clients"][kind]["relay"] for kind in ("node", "pool"))
    return known == 10 and all(relay.get("uptime_s", 0) >= 12 for relay in network["relays"])


def incidents():
    return json.loads(command(1, "incidents", "--json").stdout)["incidents"]


def findings():
    return [
        (each["cause"], {named["prefix"]: named["lost"] for named in each["relay_prefixes"]})
        for each in incidents()
    ]


if "--clients" in sys.argv:
    taken, expected = homes, ("client_prefixes", {})
elif "--both" in sys.argv:
    taken, expected = [*homes, hosts[0]], ("both", {hosts[0].prefixes[0]: True})
else:
    taken, expected = hosts, ("unknown", {host.prefixes[0]: None for host in hosts})
assert until(is_watching, 40)
hijack(thief, transit, prefixes := [each.prefixes[0] for each in taken])
right = until(lambda: findings() == [expected], 45)
told = command(1, "incidents").stdout
verdict(right and all(prefix in told for prefix in prefixes), f"hijacked: {prefixes}; told: {told}")
