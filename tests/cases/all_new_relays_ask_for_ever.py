#!/usr/bin/python3
"""O14, P1: relays with empty disks start, although the roster names a snapshot that none has.

Two relays retain 1,000 blocks, and the roster names a snapshot. Both lose all but their keys and
settings, and start again. The chain is then submitted anew. --control: relay 1 keeps its floor's
copy.

With --late-holder a third relay has kept its disk, and starts 3 s after them. They must then get
every block back from it, and not its snapshot.
"""
# Variant: --late-holder
import shutil
import sys
import time

from kit import chain
from kit.harness import CONTROL, ready, relay, until, verdict
from kit.operators import add_setting, command, headline, home, network, own, save, send, stop
from kit.stores import status

COUNT = 3 if "--late-holder" in sys.argv else 2
network(COUNT)
for i in range(COUNT):
    add_setting(i, "retain_blocks = 1000")
relays = [relay(i) for i in range(COUNT)]
assert ready(20, COUNT)
save(blocks := chain.empty_chain(200), timeout=60)
assert until(lambda: status(COUNT - 1)["tip"]["height"] == 200, 10)
assert command(COUNT - 1, "snapshot", "--update-roster").returncode == 0
time.sleep(1)
for i in range(COUNT):
    own(i).write_text(own(COUNT - 1).read_text())
    stop(relays[i])
for i in range(2):
    shutil.rmtree(home(i) / "data")
    if not (CONTROL and i == 1):
        for copy in home(i).glob("floor-*"):
            copy.unlink()
for i in range(2):
    relay(i)
if COUNT == 3:
    time.sleep(3)
    relay(2)
    assert ready(30, 3)
    lowest = [status(i)["store"]["lowest_block"] for i in range(3)]
    verdict(lowest == [1, 1, 1], f"the relays keep blocks from {lowest}")
code = send(blocks, timeout=20).returncode
verdict(ready(10) and code == 0, f"submit: exit {code}; {headline(0)}; {headline(1)}")
