#!/usr/bin/python3
"""A member that was removed unsigned stays refused, also under keys that are newer than the file.

Four relays, 100 ms apart. Their files have serial 1. Since then 50 pools were added, one edition
each, and relay 3 has changed its key. That key is stolen, and the operator runs
`roster remove --relay 3` on every other relay's own file. Then relay 0 loses its editions.
It must go on refusing the key. --control: 5 pools were added, and not 50.
"""
import time

from kit.delay import delay_udp
from kit.harness import CONTROL, DIR, ROSTER, init, move_relays_to, ready, relay, verdict
from kit.operators import (
    command,
    edit,
    give_own_rosters,
    headline,
    home,
    is_ready,
    keygen,
    lose_editions,
    own,
    publish,
    reload,
    serial,
    set_keys,
    sign,
    soon,
    status,
    stop,
)

init(4)
move_relays_to("10.8.0.1", "10.8.0.2", "10.8.0.3", "10.8.0.4")
edit(ROSTER, "add-signer", "--key", keygen(DIR / "signer.key"))
sign(ROSTER)
give_own_rosters(4)

delay_udp("10.8.0.0/24", 0.05)


def accepts(i):
    return any(peer["relay"] == 3 for peer in status(i)["peers"])


relays = [relay(i) for i in range(4)]
assert ready(20, 4)
for n in range(5 if CONTROL else 50):
    edit(ROSTER, "add-pool", "--pool", f"p{n}", "--key", keygen(DIR / f"p{n}.key"))
    sign(ROSTER)
stolen = keygen(home(3) / "stolen.key")
set_keys(3, "relay.key", "stolen.key")
reload(3)
edit(ROSTER, "next-key", "--relay", 3, "--key", stolen)
sign(ROSTER)
edit(ROSTER, "promote", "--relay", 3)
publish(1, range(4))
wanted = serial(1)

for i in range(3):
    edit(own(i), "remove", "--relay", 3)
    reload(i)
time.sleep(6)
assert not any(map(accepts, range(3)))
stop(relays[0])
lose_editions(0)
relay(0)
assert soon(lambda: serial(0) == wanted and is_ready(0), 40), headline(0)
time.sleep(5)
listed = f'key = "{stolen}"' in command(0, "roster", "export").stdout
verdict(
    not accepts(0) and not listed,
    f"relay 0 has relay 3 as a peer: {accepts(0)}; the stolen key is in its roster: {listed}",
)
