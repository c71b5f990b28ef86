#!/usr/bin/python3
"""A relay with two mesh addresses, of which only the second works, must get the snapshot.

The mesh itself carries blocks by the second. Relay 2 is new; with --stranded it was down while its
peers pruned, and only relay 1 cannot reach its first address. --control cuts the second instead.
"""
# Variant: --stranded
import shutil
import sys

from kit import chain
from kit.harness import CONTROL, ROSTER, init, ready, relay, sh, verdict
from kit.operators import (
    add_setting,
    command,
    edit,
    give_own_rosters,
    headline,
    height,
    lowest_block,
    make_new,
    own,
    save,
    soon,
    status,
    stop,
)

STRANDED = "--stranded" in sys.argv
init(3)
for i, hosts in enumerate([["10.8.0.1"], ["10.8.1.1"], ["10.8.2.1", "10.8.3.1"]]):
    for host in hosts:
        sh(f"ip addr add {host}/32 dev lo")
    edit(ROSTER, "move", "--relay", i, *[w for h in hosts for w in ("--mesh-address", h + ":8401")])
give_own_rosters(3)
for i in range(3):
    add_setting(i, "retain_blocks = 100" if STRANDED or i == 2 else "")
source = "ip saddr 10.8.1.1" if STRANDED else ""
sh(
    "nft 'add table inet cut; add chain inet cut in { type filter hook input priority 0; };"
    f" add rule inet cut in {source} ip daddr {'10.8.3.1' if CONTROL else '10.8.2.1'} drop'"
)
relays = [relay(i) for i in range(3)]
assert ready(20, relays=3)
blocks = chain.empty_chain(500)
save(blocks[:50], timeout=30)
assert soon(lambda: height(2) == 50, 5)  # The mesh works.
stop(relays[2])
for first in range(50, 500, 50):
    save(blocks[first : first + 50], timeout=30)
if STRANDED:
    assert soon(lambda: min(lowest_block(0), lowest_block(1)) > 60, 20)
else:
    make_new(2)
assert command(0, "snapshot", "--update-roster", "--depth", 90).returncode == 0
shutil.copy(own(0), own(2))
relay(2)
good = soon(lambda: height(2) == 500 and command(2, "status").returncode == 0, 40)
heard = [peer["heard"] for peer in status(2).get("peers", [])]
verdict(good, f"height {height(2)} of 500; hears {heard}; {headline(2)}")
