#!/usr/bin/python3
"""With the signers out of reach, `roster remove` on each relay's own file and a reload must end a
stolen key.

The pool has changed its key earlier, by signed editions that were reloaded at one relay only, as
the manual says. The other relays' files therefore still name its first key. --control leaves
that key change out.
"""
import time

from kit.harness import CONTROL, DIR, ROSTER, ready, relay, start, verdict
from kit.operators import command, edit, keygen, network, own, publish, said, status

network(3, signed=True)
for i in range(3):
    relay(i)
assert ready(relays=3)
key = DIR / "net/pool.key"
if CONTROL:
    edit(ROSTER, "add-pool", "--pool", "south", "--key", keygen(DIR / "south.key"))
    publish(0, range(3))
else:
    key = DIR / "second.key"
    edit(ROSTER, "next-key", "--pool", "pool-0", "--key", keygen(key))
    publish(0, range(3))
    edit(ROSTER, "promote", "--pool", "pool-0")
    publish(0, range(3))

answers = {}
for i in range(3):  # The key is stolen.
    edit(own(i), "remove", "--pool", "pool-0")
    answers[i] = command(i, "reload")
start("stolen", "tessera-client", "follow", "--roster", ROSTER, "--key", key)
time.sleep(4)


def admits(i):
    return any(pool["name"] == "pool-0" and pool["ever_heard"] for pool in status(i)["pools"])


failed = [i for i, answer in answers.items() if answer.returncode != 0 or admits(i)]
verdict(
    not failed,
    (
        f"relays that refused the reload or still take the key as a pool's: {failed};"
        f" relay 1 said: {said(answers[1])}"
    ),
)
