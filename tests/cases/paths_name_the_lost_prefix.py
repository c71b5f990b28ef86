#!/usr/bin/python3
"""Among real BIRD routers, a stranger takes one of a relay's two prefixes, as seen from one of two
networks of clients. They all stay `fresh` by the other. Within 30 s, `paths` and the metrics must
name that prefix, that network and the time, and nothing else. They stop once the route is back.
A relay's restart names nothing.

--spare: it is the prefix that the clients do not use.
"""
# Variant: --spare --ipv6
import json
import os
import re
import signal
import sys
import time

from kit.harness import ROSTER, ready, settings, state, until, verdict
from kit.operators import command
from kit.routers import As, hijack, ip, pinned_hosts, start_relays, start_routers


def paths():
    return json.loads(command(0, "paths", "--json").stdout)["paths"]


def lost():
    return [path for path in paths() if path["lost"]]


def is_well():
    return all(path["lost"] is False for path in paths())


transit, regional, thief = As(65001), As(65002), As(64666)
struck, spared = As(64801, ip("198.18.64.0/24")), As(64802, ip("198.18.65.0/24"))
hosts = pinned_hosts(3, transit, spares=1)
regional.buys_from(transit)
thief.buys_from(regional)
struck.buys_from(regional)
spared.buys_from(transit)
start_routers(hosts, transit, regional, thief, struck, spared)
relays = start_relays(hosts, [struck, spared])
names = [f"client-{n}" for n in range(12)]
for n, name in enumerate(names):
    home, address = (struck, spared)[n % 2], ip(f"198.18.{64 + n % 2}.{n + 1}")
    home.start(name, "tessera-client", "follow", "--roster", ROSTER, "--bind", home.host(address))
assert until(lambda: {state(name) for name in names} == {"fresh"}, 10)
os.killpg(relays[2].pid, signal.SIGKILL)
assert not until(lost, 8), paths()
hosts[2].start("relay-2", "tessera-relay", "run", "--config", settings(2))
assert ready(20, 3)
assert until(lambda: is_well() or lost(), 60) and not lost(), paths()

prefix, began = hosts[1].prefixes["--spare" in sys.argv], time.time()
hijack(thief, regional, [prefix])
assert until(lost, 30), paths()
took, named = time.time() - began, lost()
assert [(path["relay"], path["prefix"]) for path in named] == [(1, prefix)], named
assert [network["asn"] for network in named[0]["lost_in"]] == [struck.asn], named
assert began - 2 < named[0]["since_ms"] / 1000 < began + took, (began, named)
assert re.search(rf"{prefix} .* UTC +AS{struck.asn}\n", command(0, "paths").stdout)
metrics = hosts[0].sh("curl -s 127.0.0.1:8402/metrics")
assert f'tessera_network_prefix_lost{{prefix="{prefix}",relay="1"}} 1' in metrics
assert {state(name) for name in names} == {"fresh"}
thief.announce()
verdict(until(is_well, 60), f"named after {took:.0f} s; at the end: {lost()}")
