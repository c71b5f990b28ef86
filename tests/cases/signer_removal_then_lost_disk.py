#!/usr/bin/python3
"""A relay that has lost its data directory must not go back to revoked keys and say that it is
ready (O8, O9, O14; operator-2 and -3).

Serial 2 (alice, bob) revokes a pool. Alice is then removed from relay 1's older file, unsigned,
and by serial 3 (bob, carol). Later relay 1 loses its disk. --control leaves the unsigned edit
out.
"""
import shutil
import time

from kit.harness import CONTROL, DIR, ROSTER, ready, relay, start, verdict
from kit.operators import (
    command,
    edit,
    is_ready,
    keygen,
    lose_editions,
    network,
    own,
    reload,
    said,
    serial,
    soon,
    status,
    stop,
)

network(3)
keys = {name: keygen(DIR / f"{name}.key") for name in ("alice", "bob", "carol")}


def signed(*names):
    [edit(ROSTER, "sign", "--key-file", DIR / f"{name}.key") for name in names]


def hand_on(n):
    shutil.copy(ROSTER, own(0))
    reload(0)
    assert soon(lambda: serial(1) == serial(2) == n, 15)


for key in keys.values():
    edit(ROSTER, "add-signer", "--key", key)
signed("alice", "bob")
shutil.copy(ROSTER, old := DIR / "old.toml")
for i in range(3):
    shutil.copy(ROSTER, own(i))
relays = [relay(i) for i in range(3)]
assert ready(relays=3)
edit(ROSTER, "remove", "--pool", "pool-0")
signed("alice", "bob")
hand_on(2)
if not CONTROL:
    edit(own(1), "remove-signer", "--key", keys["alice"])
    reload(1)
edit(ROSTER, "remove-signer", "--key", keys["alice"])
signed("bob", "carol")
hand_on(3)
stop(relays[1])
lose_editions(1)
relay(1)
soon(lambda: serial(1) == 3, 20)
start("revoked", "tessera-client", "follow", "--roster", old, "--key", DIR / "net/pool.key")
time.sleep(4)
heard = [pool["name"] for pool in status(1)["pools"] if pool["ever_heard"]]
verdict(
    not (heard and is_ready(1)),
    (
        f"relay 1 is at serial {serial(1)} of 3, hears the pools {heard}, and says:"
        f" {said(command(1, 'status'))}"
    ),
)
