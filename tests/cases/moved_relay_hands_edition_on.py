#!/usr/bin/python3
"""A signed edition that is given to any one relay reaches all, also if it moves that relay.

Relay 2 is restarted with an edition that gives it other ports. With --renumbered it is reloaded
with one that gives it another IP address, when the old one has gone. --control gives the edition to
relay 0 too.
"""
import shutil
import sys

from kit import chain
from kit.harness import CONTROL, DIR, ROSTER, init, move_relays_to, ready, relay, sh, verdict
from kit.operators import (
    edit,
    give_own_rosters,
    headline,
    height,
    keygen,
    own,
    reload,
    save,
    serial,
    sign,
    soon,
    stop,
)

# Variant: --renumbered

init(3)
move_relays_to("10.1.0.1", "10.1.1.1", "10.1.2.1")
edit(ROSTER, "add-signer", "--key", keygen(DIR / "signer.key"))
sign(ROSTER)
give_own_rosters(3)
running = [relay(i) for i in range(3)]
assert ready(relays=3)
some = chain.empty_chain(6)
save(some[:5])
shutil.copy(ROSTER, old := DIR / "old.toml")
host = "10.1.9.1" if "--renumbered" in sys.argv else "10.1.2.1"
edit(ROSTER, "move", "--relay", 2, "--address", f"{host}:8400", "--mesh-address", f"{host}:8401")
sign(ROSTER)
shutil.copy(ROSTER, own(2))
if "--renumbered" in sys.argv:
    sh("ip addr add 10.1.9.1/32 dev lo && ip addr del 10.1.2.1/32 dev lo")
    reload(2)
else:
    stop(running[2])
    relay(2)
if CONTROL:
    shutil.copy(ROSTER, own(0))
    reload(0)
spread = soon(lambda: [serial(i) for i in range(3)] == [2, 2, 2], 25)
save(some[5:], "--relay", 0, roster=old)
reached = soon(lambda: height(2) == 6, 5)
verdict(
    spread and reached,
    f"the serials are {[serial(i) for i in range(3)]}; a new block reached relay 2: {reached};"
    f" it says: {headline(2)}",
)
