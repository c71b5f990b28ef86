#!/usr/bin/python3
"""O14, P1: relays with empty disks start, although the roster names a snapshot that none has.

Two relays retain 1,000 blocks, and the roster names a snapshot. Both lose all but their keys and
settings, and start again. The chain is then submitted anew. --control: relay 1 keeps its floor's
copy.
"""
import shutil

from kit import chain
from kit.harness import CONTROL, ready, relay, verdict
from kit.operators import add_setting, command, headline, home, network, own, save, send, stop

network(2)
for i in range(2):
    add_setting(i, "retain_blocks = 1000")
relays = [relay(i) for i in range(2)]
assert ready(20)
save(blocks := chain.empty_chain(200), timeout=60)
assert command(0, "snapshot", "--update-roster").returncode == 0
own(1).write_text(own(0).read_text())
for i in range(2):
    stop(relays[i])
    shutil.rmtree(home(i) / "data")
    if not (CONTROL and i == 1):
        for copy in home(i).glob("floor-*"):
            copy.unlink()
for i in range(2):
    relay(i)
code = send(blocks, timeout=20).returncode
verdict(ready(10) and code == 0, f"submit: exit {code}; {headline(0)}; {headline(1)}")
