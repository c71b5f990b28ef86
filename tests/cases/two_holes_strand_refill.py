#!/usr/bin/python3
"""An emptied relay must come back by a snapshot when its only peer has two damaged old blocks.

Two relays with default settings hold 400 blocks. Relay 0 loses its data directory, and blocks 50
and 60 are damaged on relay 1, whose scrub finds them. The operator follows
whatever `status` advises, and then names a recent snapshot. --control: only 50 is damaged.
"""
import re
import shutil

from kit import chain, operators, stores
from kit.harness import CONTROL, ready, relay, verdict
from kit.operators import command, headline, is_ready, own, reload, send, soon


def snapshot(*flags):
    assert command(1, "snapshot", "--update-roster", *flags).returncode == 0
    own(0).write_text(own(1).read_text())
    reload(0), reload(1)


operators.network(2)
relays = [relay(0), relay(1)]
assert ready(20)
*blocks, new = chain.empty_chain(401)
operators.save(blocks, timeout=60)
operators.stop(relays[0])
shutil.rmtree(stores.data(0))
for height in (50,) if CONTROL else (50, 60):
    file, at = stores.place_of(1, blocks[height - 1])
    stores.flip(file, at + 110)
assert soon(lambda: stores.status(1)["store"]["damaged_blocks"] == (1 if CONTROL else 2), 60)
relay(0)
advised = []
for _ in range(2):
    if soon(lambda: is_ready(0), 20):
        break
    if advice := re.search(r"--block (\w+)", headline(0)):
        advised += [b.height for b in blocks if b.hash == advice[1]]
        snapshot("--block", advice[1])
if not soon(lambda: is_ready(0), 15):
    snapshot()
    soon(lambda: is_ready(0), 20)
saved = send([new]).returncode == 0
verdict(is_ready(0) and saved, f"advised {advised}; a new block is saved: {saved}; {headline(0)}")
