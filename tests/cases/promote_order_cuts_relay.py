#!/usr/bin/python3
"""During a key change "nothing stops, and relays may be reloaded in any order".

At step 3 (`roster promote`), the relay whose key changes is reloaded last. --control reloads it
first.
"""
import shutil
import time

from kit import chain
from kit.harness import CONTROL, DIR, ROSTER, ready, relay, until, verdict
from kit.operators import (
    edit,
    headline,
    height,
    home,
    keygen,
    network,
    own,
    reload,
    save,
    send,
    set_keys,
    status,
)

network(3)
for i in range(3):
    relay(i)
assert ready(relays=3)
blocks = chain.empty_chain(8)
save(blocks[:5])
public = keygen(home(2) / "new.key")
set_keys(2, "relay.key", "new.key")
reload(2)  # step 1
edit(ROSTER, "next-key", "--relay", 2, "--key", public)  # step 2
for i in range(3):
    shutil.copy(ROSTER, own(i))
    reload(i)
shutil.copy(ROSTER, clients := DIR / "clients.toml")
edit(ROSTER, "promote", "--relay", 2)  # step 3, all but its last reload
for i in (2, 0) if CONTROL else (0, 1):
    shutil.copy(ROSTER, own(i))
    reload(i)
time.sleep(3)

save(blocks[5:6], "--relay", 0, roster=clients)
reached = until(lambda: height(2) == 6, 5)
given = send(blocks[5:7], "--relay", 2, roster=clients, timeout=5)
spread = until(lambda: height(0) == 7, 2)
verdict(
    reached and given.returncode == 0 and spread,
    (
        f"a block given to relay 0 reached relay 2 in 5 s: {reached}; submit at relay 2 exits"
        f" {given.returncode}, and its block reached relay 0: {spread}; relay 2 hears"
        f" {[p['relay'] for p in status(2)['peers'] if p['heard']]} and says: {headline(2)}"
    ),
)
