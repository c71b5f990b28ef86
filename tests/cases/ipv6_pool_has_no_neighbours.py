#!/usr/bin/python3
"""Finding neighbours "needs no setting": a pool on a host with only IPv6 must get blocks through
one when the relays are cut off.

With --control it has no `--key`.
"""
import time

from kit import chain
from kit.harness import (
    CONTROL,
    DIR,
    ROSTER,
    events,
    init,
    other_host,
    output,
    ready,
    relay,
    sh,
    start,
    state,
    until,
    verdict,
)
from kit.meters import submit_all
from kit.neighbours import status, tip_of
from kit.wire import follow


init()
ROSTER.write_text(ROSTER.read_text().replace("[::1]", "[fd00:8::1]"))
sh("ip addr add fd00:8::1/128 dev lo && ip addr add fd00:7::1/128 dev lo")
relay(0)
relay(1)
assert ready()
old = chain.empty_chain(4)
submit_all(old[:3])
there = other_host(0)
sh(
    f"ip addr add fd00:9::1/64 dev v0 nodad && {' '.join(there)} sh -c 'ip -4 addr flush dev eth0"
    " && ip -4 addr flush dev lo && ip addr add fd00:9::2/64 dev eth0 nodad && ip -6 route add"
    " default via fd00:9::1'"
)
follow("server", "--bind", "fd00:7::1", "--serve", "[fd00:7::1]:8405")
assert until(lambda: state("server") == "fresh", 8)
time.sleep(2)
start(
    "client",
    "tessera-client",
    "follow",
    "--roster",
    ROSTER,
    "--state",
    DIR / "state",
    *([] if CONTROL else ["--key", DIR / "net/pool.key"]),
    before=there,
)
assert until(lambda: state("client") == "fresh", 10), output("client")
time.sleep(12)
known = len(status(DIR / "state")["neighbours"])
sh(
    "nft 'add table ip6 t; add chain ip6 t in { type filter hook input priority 0; }; add chain ip6"
    " t out { type filter hook postrouting priority 0; }; add rule ip6 t in ip6 saddr fd00:9::2 ip6"
    " daddr fd00:8::1 drop; add rule ip6 t out ip6 saddr fd00:8::1 ip6 daddr fd00:9::2 drop'"
)
time.sleep(7)
submit_all(old[3:])
came = until(lambda: tip_of("client") == old[3].hash, 10)
verdict(
    came,
    (
        f"neighbours known before the hijack: {known}; troubles told:"
        f" {events('client', 'trouble')}; the block came in 10 s: {came}"
    ),
)
