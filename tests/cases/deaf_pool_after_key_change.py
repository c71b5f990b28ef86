#!/usr/bin/python3
"""After a key change, "clients on the roster of step 2 notice nothing"; and a pool that hears
nothing still gets its block out.

Both relays change their keys by the four steps. A pool with the roster of step 2 then submits
while the relays' answers are dropped. --bridge: through a bridge that starts then, with its
--state. --control leaves step 4 out.
"""
# Variant: --bridge
import shutil
import sys
import time
import urllib.request

import tomllib

from kit import chain
from kit.harness import CONTROL, DIR, ROSTER, ready, relay, rpc_body, sh, start, verdict
from kit.operators import (
    edit,
    height,
    home,
    keygen,
    network,
    own,
    reload,
    save,
    send,
    set_keys,
    soon,
    stop,
)

network(2)
for i in range(2):
    relay(i)
assert ready()
some, key = chain.empty_chain(5), ("--key", DIR / "net/pool.key")
save(some[:3])
for i in range(2):
    edit(ROSTER, "next-key", "--relay", i, "--key", keygen(home(i) / "new.key"))
    set_keys(i, "relay.key", "new.key")
    reload(i)
for i in range(2):
    shutil.copy(ROSTER, own(i))
    reload(i)
shutil.copy(ROSTER, pools := DIR / "step-2.toml")


def pool():
    return start(
        "bridge",
        "tessera-client",
        "bridge",
        "--roster",
        pools,
        "--state",
        DIR / "state",
        "--rpc",
        8404,
        *key,
    )


first = pool()
for changed in range(2):
    edit(ROSTER, "promote", "--relay", changed)
    for i in (changed, 1 - changed):
        shutil.copy(ROSTER, own(i))
        reload(i)
for i in () if CONTROL else range(2):
    set_keys(i, "new.key")
    reload(i)
save(some[3:4], *key, roster=pools)
time.sleep(8)
stop(first)

ports = ",".join(
    entry["addresses"][0].split(":")[1] for entry in tomllib.loads(pools.read_text())["relay"]
)
sh(
    "nft 'add table inet t; add chain inet t in { type filter hook input priority 0; }; add rule"
    " inet t in udp sport {%s} drop'" % ports
)
if "--bridge" in sys.argv:
    pool()
    time.sleep(2)
    urllib.request.urlopen("http://127.0.0.1:8404", rpc_body(some[4].raw).encode()).read()
else:
    send(some[4:], *key, roster=pools, timeout=15)
verdict(
    soon(lambda: height(0) == 5, 15),
    f"the pool gave block 5, and the relays are at {height(0)} and {height(1)}",
)
