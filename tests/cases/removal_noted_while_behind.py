#!/usr/bin/python3
"""An unsigned `roster remove` and a reload must refuse "that member's keys, also those that are
newer than the file, and go on

doing so under later editions" (roster.md; O11).

Relay 2's mesh link is down while a pool's key is changed by a signed edition. The new key is
stolen; the operator removes the pool from every relay's file and reloads each. Then the link
heals. --control heals it before the removal. --relay: a relay's key.
"""
import re
import sys
import time

from kit.harness import CONTROL, ROSTER, ready, relay, sh, start, verdict
from kit.operators import (
    command,
    edit,
    home,
    keygen,
    network,
    own,
    publish,
    reload,
    said,
    serial,
    set_keys,
    soon,
    status,
)

RELAY = "--relay" in sys.argv
network(4, signed=True)
relays = [relay(i) for i in range(4)]
assert ready(relays=4)
ports = ", ".join(
    set(re.findall(r':(\d+)"', re.findall(r"mesh_addresses = .*", ROSTER.read_text())[2]))
)
sh(
    "nft 'add table inet t; add chain inet t in { type filter hook input priority 0; }; add rule"
    f" inet t in udp dport {{ {ports} }} drop; add rule inet t in udp sport {{ {ports} }} drop'"
)
who = ("--relay", 3) if RELAY else ("--pool", "pool-0")
key = keygen(home(3) / "new.key")
if RELAY:
    set_keys(3, "relay.key", "new.key")
    reload(3)
edit(ROSTER, "next-key", *who, "--key", key)
edit(ROSTER, "promote", *who)
publish(0, (0, 1, 3))


def heal():
    sh("nft delete table inet t")
    assert soon(lambda: serial(2) == 2, 15)


if CONTROL:
    heal()
for i in range(3):
    edit(own(i), "remove", *who)
    answer = reload(i)
if not CONTROL:
    heal()
start(
    "thief",
    "tessera-client",
    "follow",
    "--roster",
    ROSTER,
    *(() if RELAY else ("--key", home(3) / "new.key")),
)
time.sleep(4)
admits = [
    i
    for i in range(3)
    if (
        any(p.get("relay") == 3 for p in status(i)["peers"])
        if RELAY
        else any(p["ever_heard"] for p in status(i)["pools"])
    )
]
verdict(
    not admits,
    (
        f"relays that take the stolen key: {admits}; relay 2 answered the reload: {answer}; its"
        f" check now: {said(command(2, 'check'))}"
    ),
)
