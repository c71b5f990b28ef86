#!/usr/bin/python3
"""A signed edition given to one relay reaches all (O8; operator-9), also if it moves every relay
and that one is restarted, as the

manual asks for a low port. --control reloads it.
"""
import shutil

from kit.harness import CONTROL, ROSTER, ready, relay, verdict
from kit.operators import edit, headline, network, own, reload, serial, sign, soon, stop

network(3, signed=True)
rs = [relay(i) for i in range(3)]
assert ready(relays=3)
for i in range(3):
    edit(
        ROSTER,
        "move",
        "--relay",
        i,
        "--address",
        f"127.0.0.1:{8400+i}",
        "--mesh-address",
        f"127.0.0.1:{8500+i}",
    )
sign(ROSTER)
shutil.copy(ROSTER, own(0))
if CONTROL:
    reload(0)
else:
    stop(rs[0])
    relay(0)
verdict(
    soon(lambda: [serial(i) for i in range(3)] == [2] * 3, 20),
    ([serial(i) for i in range(3)], headline(0)),
)
