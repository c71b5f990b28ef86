#!/usr/bin/python3
"""A signed move reaches its relay from any other, and no move holds back a later revocation.

Relay 2's server gets its new address by a reboot, so it lacks the old one when its relay starts.
With --port-taken it keeps that, and another program has the new port for clients until after the
revocation. --control keeps the old address, and leaves the port free.
"""
import socket
import sys

from kit.harness import CONTROL, DIR, ROSTER, init, move_relays_to, ready, relay, sh, verdict
from kit.operators import (
    edit,
    give_own_rosters,
    keygen,
    publish,
    serial,
    sign,
    soon,
    status,
    stop,
)

# Variant: --port-taken

PORT_TAKEN = "--port-taken" in sys.argv


def move(address, mesh_address):
    edit(ROSTER, "move", "--relay", 2, "--address", address, "--mesh-address", mesh_address)


def listens_at_new_address():
    return {"10.8.0.9:8400", "0.0.0.0:8400"} & set((status(2) or {}).get("addresses", []))


init(3)
move_relays_to("10.8.0.1", "10.8.0.2", "10.8.0.3")
move("10.8.0.3:8400", "10.8.0.3:8401")
edit(ROSTER, "add-signer", "--key", keygen(DIR / "signer.key"))
sign(ROSTER)
give_own_rosters(3)
relays = [relay(i) for i in range(3)]
assert ready(20, 3)
stop(relays[2])

sh("ip addr add 10.8.0.9/32 dev lo")
with socket.socket(type=socket.SOCK_DGRAM) as other_program:
    if PORT_TAKEN:
        other_program.bind(("10.8.0.9", 8400))
    elif not CONTROL:
        sh("ip addr del 10.8.0.3/32 dev lo")
    move("10.8.0.9:8400", "10.8.0.3:8401" if PORT_TAKEN else "10.8.0.9:8401")
    publish(0, [1])
    relay(2)
    soon(lambda: serial(2) == 2, 20)
    edit(ROSTER, "remove", "--pool", "pool-0")
    publish(0, [1])
    revoked = soon(lambda: serial(2) == 3, 25)

edit(ROSTER, "add-pool", "--pool", "later", "--key", keygen(DIR / "later.key"))
publish(0, [1])
moved = soon(lambda: serial(2) == 4 and listens_at_new_address(), 25)
verdict(revoked and moved, f"relay 2 took the revocation: {revoked}; it has moved: {moved}")
