#!/usr/bin/python3
"""After a key change, "clients on the roster of step 2 notice nothing": a node keeps its one-way
paths.

Both relays change their keys by the four steps while a node runs. Later a hijack leaves the node
only a way out to a neighbour, and a way in from the relays. --control leaves step 4 out.
"""
import shutil
import time

from kit import chain
from kit.harness import (
    CONTROL,
    DIR,
    ROSTER,
    events,
    init,
    move_relays_to,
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
from kit.operators import edit, home, keygen, reload, save, set_keys

init()
move_relays_to("10.8.0.1", "10.8.0.2")
for i in range(2):
    edit(ROSTER, "next-key", "--relay", i, "--key", keygen(home(i) / "new.key"))
    set_keys(i, "relay.key", "new.key")
    relay(i)
assert ready()
shutil.copy(ROSTER, clients := DIR / "step-2.toml")
here, other = other_host(0), other_host(1)
start(
    "serve",
    "tessera-client",
    "follow",
    "--roster",
    clients,
    "--serve",
    "0.0.0.0:8405",
    before=other,
)
time.sleep(2)
start(
    "node", "tessera-client", "follow", "--roster", clients, "--state", DIR / "state", before=here
)
assert until(lambda: state("node") == "fresh", 10)
time.sleep(8)
for changed in range(2):
    edit(ROSTER, "promote", "--relay", changed)
    for i in (changed, 1 - changed):
        reload(i)
time.sleep(15)
for i in () if CONTROL else range(2):
    set_keys(i, "new.key")
    reload(i)
time.sleep(15)
assert state("node") == "fresh"

sh(
    "nft 'add table ip t; add chain ip t in { type filter hook prerouting priority 0; }; add rule"
    " ip t in iifname v0 ip daddr 10.8.0.0/24 drop; add rule ip t in iifname v1 ip daddr 10.9.0.2"
    " drop'"
)
time.sleep(32)  # Every pass and subscription of before has run out.
save(some := chain.empty_chain(1))
learnt = until(lambda: some[0].hash in output("node"), 15)
verdict(
    learnt and until(lambda: state("node") == "fresh", 6),
    (
        f"the node has the new block: {learnt}; it is {state('node')}, by the route"
        f" {events('node', 'route')[-1]['via']}"
    ),
)
