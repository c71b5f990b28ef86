#!/usr/bin/python3
"""A relay "needs no backup apart from its key": after a key change by the manual, it must start
with an empty data directory.

Steps 2 and 3 are signed, and reloaded at relay 0 only. --control also gives each edition to
relay 2 as a file.
"""
import shutil

from kit import chain
from kit.harness import CONTROL, ROSTER, output, ready, relay, verdict
from kit.operators import (
    change_key,
    height,
    is_ready,
    lose_editions,
    network,
    own,
    reload,
    save,
    soon,
    stop,
)

network(3, signed=True)
relays = [relay(i) for i in range(3)]
assert ready(relays=3)
save(chain.empty_chain(5))
change_key(2, 0, range(3))
if CONTROL:
    shutil.copy(ROSTER, own(2))
    reload(2)

stop(relays[2])
lose_editions(2)
known = len(output("relay-2"))
again = relay(2)
soon(lambda: again.poll() is not None or (is_ready(2) and height(2) == 5), 20)
verdict(
    is_ready(2) and height(2) == 5,
    f"relay 2: exit {again.poll()}; {output('relay-2')[known:][-300:]}",
)
