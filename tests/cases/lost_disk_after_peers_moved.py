#!/usr/bin/python3
"""A relay that has lost its data directory gets the editions back from its peers.

Three relays, a signed roster. Relay 0 changes its key by the four steps. Its two peers move to
other mesh addresses, and keep their keys. Then relay 0 loses its editions, and starts with
its own, first roster file. --control: it does not change its key.
"""
import time

from kit import chain
from kit.harness import CONTROL, ROSTER, ready, relay, verdict
from kit.operators import (
    change_key,
    edit,
    headline,
    is_ready,
    lose_editions,
    network,
    publish,
    save,
    serial,
    soon,
    stop,
)

network(3, signed=True)
relays = [relay(i) for i in range(3)]
assert ready(15, 3)
save(chain.empty_chain(5))
if not CONTROL:
    change_key(0, 1, range(3))
for i in 1, 2:
    edit(ROSTER, "move", "--relay", i, "--mesh-address", f"127.0.0.1:{6000 + i}")
    publish(1, range(3))
    time.sleep(1)
    stop(relays[i])  # Which closes its former address.
    relays[i] = relay(i)
    assert ready(15, 3)
wanted = serial(1)
stop(relays[0])
lose_editions(0)
relay(0)
back = soon(lambda: is_ready(0) and serial(0) == wanted, 30)
verdict(back, f"relay 0 has serial {serial(0)} of {wanted}, and says: {headline(0)}")
