#!/usr/bin/python3
"""A relay "needs no backup apart from its key", and "gets the editions back from its peers" (O14;
roster.md).

Every relay has changed its key by the manual's four steps, with editions reloaded at relay 0
only. Relay 2 then loses its data directory. --control leaves relay 1's key alone. --peers: only
the peers change theirs. --damaged: only relay 2 changes its key, and then its `signed-roster` is
cut short instead of lost.
"""
# Variant: --damaged
# Variant: --peers
import os
import shutil
import sys

from kit import chain
from kit.harness import CONTROL, output, ready, relay, verdict
from kit.operators import (
    change_key,
    headline,
    height,
    home,
    is_ready,
    network,
    save,
    serial,
    soon,
    stop,
)

network(3, signed=True)
relays = [relay(i) for i in range(3)]
assert ready(relays=3)
save(chain.empty_chain(5))
who = [2] if "--damaged" in sys.argv else [0, 1] if "--peers" in sys.argv else [0, 1, 2]
if CONTROL:
    who = [i for i in who if i != 1]
for i in who:
    change_key(i, 0, range(3))
assert ready(relays=3)
stop(relays[2])
if "--damaged" in sys.argv and not CONTROL:
    os.truncate(home(2) / "data/signed-roster", 100)
else:
    shutil.rmtree(home(2) / "data")
again = relay(2)
back = soon(lambda: is_ready(2) and height(2) == 5, 25)
verdict(
    back,
    (
        f"relay 2: exit {again.poll()}, serial {serial(2)} of {serial(0)}; {headline(2)};"
        f" {output('relay-2')[-300:]}"
    ),
)
