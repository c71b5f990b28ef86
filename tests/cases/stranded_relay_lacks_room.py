#!/usr/bin/python3
"""A stranded relay whose disk has no room for the snapshot says that, and does not blame its peers.
--control leaves it room.
"""
import atexit
import shutil
import subprocess

from kit import chain
from kit.harness import CONTROL, ready, relay, sh, verdict
from kit.operators import (
    add_setting,
    command,
    headline,
    height,
    home,
    lowest_block,
    network,
    own,
    reload,
    save,
    soon,
    stop,
)

network(3)
for i in range(3):
    add_setting(i, "retain_blocks = 100")
data = home(2) / "data"
data.mkdir(exist_ok=True)
sh(f"mount -t tmpfs -o size=400M none {data}")
atexit.register(subprocess.run, ["umount", "-l", data])
relays = [relay(i) for i in range(3)]
assert ready(20, relays=3)
stop(relays[2])
blocks = chain.empty_chain(400)
for first in range(0, len(blocks), 50):
    save(blocks[first : first + 50], timeout=30)
assert soon(lambda: lowest_block(0) > 1 and lowest_block(1) > 1, 20)
relay(2)
assert soon(lambda: "name a recent snapshot" in headline(2), 30)

if not CONTROL:
    sh(f"fallocate -l {shutil.disk_usage(data).free - 16_384} {data}/filler")
assert command(0, "snapshot", "--update-roster", "--depth", 50).returncode == 0
shutil.copy(own(0), own(2))
reload(2)
told = soon(lambda: height(2) == 400 if CONTROL else "free disk space" in headline(2), 20)
verdict(told, headline(2))
