#!/usr/bin/python3
"""A new client has the tip 5 s after it starts, on any length of chain, if it can reach one live
relay.

Relay 2 has just started from a snapshot made with the default depth, and is ready. The client
has the roster that clients were given, without the snapshot, and its way to the other two relays
is cut, as in a hijack. With --all nothing is cut, and all three relays have been replaced in
that way. --control makes the snapshot 200 deep.
"""
import re
import shutil
import sys
import time

from kit import chain
from kit.harness import CONTROL, ROSTER, events, ready, relay, sh, start, verdict
from kit.operators import (
    add_setting,
    command,
    headline,
    height,
    make_new,
    network,
    own,
    save,
    soon,
    stop,
)

# Variant: --all

network(3)
relays = [relay(i) for i in range(3)]
assert ready(relays=3)
blocks = chain.empty_chain(1010)
save(blocks[:1000])
assert (
    command(0, "snapshot", "--update-roster", *(("--depth", 200) if CONTROL else ())).returncode
    == 0
)
for i in (2, 1, 0) if "--all" in sys.argv else (2,):
    if i != 0:
        shutil.copy(own(0), own(i))
    stop(relays[i])
    make_new(i)
    add_setting(i, "retain_blocks = 300")  # The next relay needs all above the snapshot.
    relay(i)
    assert command(i, "status", "--wait", 30).returncode == 0
save(blocks[1000:1005])
time.sleep(5)
if "--all" not in sys.argv:
    ports = re.findall(r'\naddresses = \["127.0.0.1:(\d+)', ROSTER.read_text())[:2]
    sh(
        "nft 'add table inet cut; add chain inet cut out { type filter hook input priority 0; };"
        f" add rule inet cut out udp dport {{ {', '.join(ports)} }} drop'"
    )

start("new", "tessera-client", "follow", "--roster", ROSTER)


def has(number):
    return any(tip["height"] >= number for tip in events("new", "tip"))


in_time = soon(lambda: has(1005), 5)
for block in blocks[1005:]:
    if not in_time:
        save([block], "--relay", 2)
        time.sleep(4)
verdict(
    in_time,
    (
        f"the tip in 5 s: {in_time}; any tip after 20 s and 5 blocks more: {has(1)}; relay 2 is at"
        f" {height(2)} and says: {headline(2)}; the client says: {events('new', 'status')[-1:]}"
    ),
)
