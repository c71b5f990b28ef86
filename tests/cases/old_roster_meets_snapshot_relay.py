#!/usr/bin/python3
"""A new client with an older unsigned roster gets the tip from a relay that is listed there.

Relay 0 has started from a snapshot, and the only other relay has since changed its key.
--control lets relay 0 replay the chain instead. With --restart both relays then start together
from relay 0's data.
"""
# Variant: --restart
import shutil
import sys
import time

from kit import chain
from kit.followers import Run
from kit.harness import CONTROL, ready, relay, verdict
from kit.operators import (
    add_setting,
    command,
    edit,
    home,
    keygen,
    make_new,
    network,
    own,
    reload,
    save,
    set_keys,
    soon,
    stop,
)

network(2)
add_setting(0, "retain_blocks = 1000")
relays = [relay(i) for i in range(2)]
assert ready(30)
blocks = chain.empty_chain(301)
save(blocks[:300], timeout=60)
if not CONTROL:
    assert command(1, "snapshot", "--update-roster").returncode == 0
    shutil.copy(own(1), own(0))
stop(relays[0])
make_new(0)
relays[0] = relay(0)
assert ready(30)

public = keygen(home(1) / "new.key")
set_keys(1, "relay.key", "new.key")
reload(1)
for step in ("next-key", "--key", public), ("promote",):
    for i in range(2):
        edit(own(i), *step, "--relay", 1)
        reload(i)
save(blocks[300:], roster=own(0), timeout=30)
time.sleep(3)
assert ready(30)

if "--restart" in sys.argv:
    for process in relays:
        stop(process)
    shutil.rmtree(home(1) / "data")
    shutil.copytree(home(0) / "data", home(1) / "data", ignore=shutil.ignore_patterns("*.sock"))
    relays = [relay(i) for i in range(2)]
    assert ready(30)

client = Run()
verdict(soon(lambda: client.at(blocks[300]), 10), client.lines[-2:])
