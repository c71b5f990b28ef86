#!/usr/bin/python3
"""A file that has fewer editions, and unsigned changes, leaves the newest edition in force: nobody
goes back.

Three signers, quorum two. Serial 2 revokes a pool's key, and is reloaded at relay 0, so relay
1's file stays at serial 1. The operator then runs `roster add-signer` on relay 1's file, and
reloads. With --remove it is `remove-signer`, for a signer whose key is stolen. --control makes
another unsigned change, `add-pool`.
"""
import shutil
import sys
import time

from kit.harness import CONTROL, DIR, ROSTER, ready, relay, start, verdict
from kit.operators import command, edit, keygen, network, own, reload, said, serial, soon, status

# Variant: --remove

network(3)
signers = {name: keygen(DIR / f"{name}.key") for name in ("alice", "bob", "carol")}
for key in signers.values():
    edit(ROSTER, "add-signer", "--key", key)


def sign_by_two():
    for name in ("alice", "bob"):
        edit(ROSTER, "sign", "--key-file", DIR / f"{name}.key")


sign_by_two()
for i in range(3):
    shutil.copy(ROSTER, own(i))
    relay(i)
assert ready(relays=3)
shutil.copy(ROSTER, old := DIR / "old.toml")
edit(ROSTER, "remove", "--pool", "pool-0")
sign_by_two()
shutil.copy(ROSTER, own(0))
reload(0)
assert soon(lambda: serial(1) == 2 and not status(1)["pools"], 15)

if CONTROL:
    edit(own(1), "add-pool", "--pool", "south", "--key", keygen(DIR / "south.key"))
elif "--remove" in sys.argv:
    edit(own(1), "remove-signer", "--key", signers["alice"])
else:
    edit(own(1), "add-signer", "--key", keygen(DIR / "dave.key"))
answer = command(1, "reload")
start("revoked", "tessera-client", "follow", "--roster", old, "--key", DIR / "net/pool.key")
time.sleep(16)  # Time enough to take serial 2 from a peer again.
heard = [pool["name"] for pool in status(1)["pools"] if pool["ever_heard"]]
verdict(
    serial(1) == 2 and not heard,
    (
        f"relay 1 is at serial {serial(1)} and hears the pools {heard}; the reload said:"
        f" {said(answer)}"
    ),
)
