#!/usr/bin/python3
"""Across a key change, a client "is given a new ticket and keeps its age", so that a flood cannot
lock it out.

Relay 3 of a signed roster changes its key by the manual. Clients that it had admitted must not
have to join again.

--control makes the same change without signers, where the clients keep the roster of step 2.
"""
import shutil
import time

from kit import chain
from kit.harness import CONTROL, DIR, ROSTER, ready, relay, start, verdict
from kit.operators import edit, home, keygen, network, own, publish, reload, save, set_keys, status

RELAYS, CLIENTS = 4, 16
network(RELAYS, signed=not CONTROL)
for i in range(RELAYS):
    relay(i)
assert ready(relays=RELAYS)
save(chain.empty_chain(3))


def counts():
    return status(3)["events"]["fast"]


def apply():
    if not CONTROL:
        return publish(0, range(RELAYS))
    for i in reversed(range(RELAYS)):
        shutil.copy(ROSTER, own(i))
        reload(i)


edit(ROSTER, "next-key", "--relay", 3, "--key", keygen(home(3) / "new.key"))
set_keys(3, "relay.key", "new.key")
reload(3)
apply()
shutil.copy(ROSTER, clients := DIR / "step-2.toml")
for i in range(CLIENTS):
    start(f"client-{i}", "tessera-client", "follow", "--roster", clients, "--relays-only")
    time.sleep(0.2)
time.sleep(8)
before = counts()
edit(ROSTER, "promote", "--relay", 3)
apply()
time.sleep(12)
joins, renewals = (counts()[name] - before[name] for name in ("joins", "renewals"))
verdict(
    joins == 0,
    (
        f"of {CLIENTS} admitted clients, {joins} joined again as newcomers, and {renewals} had"
        " their tickets renewed"
    ),
)
