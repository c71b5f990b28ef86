#!/usr/bin/python3
"""Among real BIRD routers, a stranger takes every relay's prefix, and no client serves. The
operators announce a new prefix for each relay, sign a move to it, and reload one relay. All clients
must be `fresh` within 15 s, although each is behind a firewall that lets in only answers.

--crash: every relay and client is killed and started again during the hijack.
"""
# Variant: --crash
import os
import signal
import sys
import time

from kit.harness import DIR, ROSTER, ready, settings, state, until, verdict
from kit.operators import edit, keygen, reload, sign
from kit.routers import As, hijack, pinned_hosts, start_relays, start_routers

transit, regional, thief = As(65001), As(65002), As(64666)
home = As(64801, "198.18.64.0/24")
hosts = pinned_hosts(3, transit)
for customer, provider in (regional, transit), (thief, regional), (home, regional):
    customer.buys_from(provider)
start_routers(hosts, transit, regional, thief, home)
rule = "iifname != lo meta l4proto udp ct state new drop"
table = f"table ip f {{ chain i {{ type filter hook input priority 0; {rule}; }}; }}"
assert not home.sh(f"nft '{table}'")
relays = start_relays(hosts, [home], ["pool"])
edit(ROSTER, "add-signer", "--key", keygen(DIR / "signer.key"))
sign(ROSTER)
for i in range(3):
    reload(i)
(first := DIR / "first.toml").write_text(ROSTER.read_text())
names = [f"client-{n}" for n in range(4)]


def client(n):
    flags = ["--bind", home.host(f"198.18.64.{n + 1}")] + ["--key", DIR / "pool.key"] * (n == 0)
    flags += ["--state", DIR / f"state-{n}"] * ("--crash" in sys.argv)
    return home.start(names[n], "tessera-client", "follow", "--roster", first, *flags)


def all_are(wanted):
    return {state(name) for name in names} == {wanted}


clients = [client(n) for n in range(4)]
assert until(lambda: all_are("fresh"), 10)
assert until(lambda: any(file.stat().st_size > 4 * 64 for file in DIR.glob("net/**/clients")), 40)
hijack(thief, regional, [host.prefixes[0] for host in hosts])
assert until(lambda: all_are("stale"), 15)
if "--crash" in sys.argv:
    for i, host in enumerate(hosts):
        os.killpg(relays[i].pid, signal.SIGKILL)
        relays[i].wait()
        host.start(f"relay-{i}", "tessera-relay", "run", "--config", settings(i))
    for n, each in enumerate(clients):
        each.kill()
        each.wait()
        client(n)
    assert ready(20, 3)
    assert until(lambda: all_are("stale"), 15)

for i, host in enumerate(hosts):
    host.announce(*host.prefixes, f"198.19.{i}.0/24")
    edit(ROSTER, "move", "--relay", i, "--address", host.host(f"198.19.{i}.1") + ":8400")
assert until(lambda: "198.19.2.0/24" in home.origins(), 20)
sign(ROSTER)
assert all_are("stale")
began = time.monotonic()
reload(0)
good = until(lambda: all_are("fresh"), 15)
verdict(good, f"after {time.monotonic() - began:.1f} s: {[state(name) for name in names]}")
