#!/usr/bin/python3
"""A new client with a chain to a relay is owed the tip 5 s after it starts (P2). A volunteer begins
at the relays' checkpoint. A shorter branch with more work wins, which takes that checkpoint one
step down, and two of three relays change their keys. Two new clients that reach only the volunteer
must then get the tip. In the control no key changes.
"""
import time

from kit import chain
from kit.bridges import save
from kit.followers import Run
from kit.harness import CONTROL, DIR, ROSTER, init, ready, relay, until, verdict
from kit.neighbours import RELAYS, cut
from kit.operators import change_key, edit, give_own_rosters, keygen, sign
from kit.retargets import grow

SERVER = "127.50.0.1"
SERVING = "--bind", SERVER, "--serve", f"{SERVER}:8405", "--serve-tcp", f"{SERVER}:8443"

init(3, retarget_interval=8, block_interval_s=4)
edit(ROSTER, "add-signer", "--key", keygen(DIR / "signer.key"))
sign(ROSTER)
give_own_rosters(3)
for i in range(3):
    relay(i)
assert ready(30, 3)
main = grow(chain.GENESIS, 800, 5)
assert save(main).returncode == 0
time.sleep(4)  # The relays sign their checkpoint.
server = Run(*SERVING, "--state", DIR / "state")
assert until(lambda: server.at(main[-1]), 10)
time.sleep(2)
shorter = [main[759]]
for count, bits in (7, 0x207FFFFF), (8, 0x201FFFFF), (1, 0x2007FFFF):
    shorter += grow(shorter[-1], count, 1, bits, tag=1)
assert save(shorter[1:]).returncode == 0
assert until(lambda: server.at(shorter[-1]), 10)
for i in () if CONTROL else (1, 2):
    change_key(i, 0, range(3))
time.sleep(6)

clients = []
for address, way in ("127.60.0.1", f"{SERVER}:8405"), ("127.61.0.1", f"tcp://{SERVER}:8443"):
    cut(address, RELAYS)
    clients.append(Run("--bind", address, "--neighbour", way))


def have_tips():
    return [shorter[-1].hash in [line["hash"] for line in each.of("tip")] for each in clients]


in_time = until(lambda: all(have_tips()), 5.5)
until(lambda: all(have_tips()), 20)
verdict(
    in_time,
    f"in time: {in_time}; in the end the clients have the tip: {have_tips()}, and are"
    f" {[each.state() for each in clients]}; the volunteer is {server.state()}",
)
