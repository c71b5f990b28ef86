#!/usr/bin/python3
"""`retain_blocks` = N keeps N to about 2N blocks, and is the manual's remedy for a disk that fills.

Two relays keep every block, until their disks are full at some 1,000 blocks. The operator sets
retain_blocks = 100 and restarts them, one at a time. New blocks must be saved again.

--early acts with room for 50 more blocks. --control acts with room for 300 more. With --brim
another file takes the last free byte of each disk before the restart. With --small the disks are
full at 400 blocks, which is less than one long log.
"""
# Variant: --brim
# Variant: --early
# Variant: --small --brim
import atexit
import subprocess
import sys
import time

from kit import chain
from kit.harness import CONTROL, DIR, blocks, ready, relay, sh, verdict
from kit.operators import add_setting, command, headline, height, home, network, send, status, stop

ROOM = 300 if CONTROL else 50 if "--early" in sys.argv else 0
BRIM = "--brim" in sys.argv and not CONTROL
SIZE, HAD = 400_000, 400 if "--small" in sys.argv else 1000
network(2)
for i in range(2):
    (home(i) / "data").mkdir(exist_ok=True)
    sh(f"mount -t tmpfs -o size={(HAD + ROOM) * SIZE + 2_000_000} none {home(i)}/data")
    atexit.register(subprocess.run, ["umount", "-l", home(i) / "data"])
running = [relay(i) for i in range(2)]
assert ready()
source = (chain.Block(name, 0, raw) for name, raw in blocks(SIZE, 1500))


def give(some):
    result = send(some, timeout=8)
    for block in some:
        (DIR / f"{block.hash}.raw").unlink()
    return result


for _ in range(HAD // 50):
    assert give([next(source) for _ in range(50)]).returncode == 0
waiting = []
while not ROOM and give(waiting := [next(source)]).returncode == 0:
    pass
before = height(0)
for i in range(2):
    stop(running[i])
    add_setting(i, "retain_blocks = 100")
    if BRIM:
        subprocess.run(["cp", "/dev/zero", home(i) / "data/filler"], capture_output=True)
    relay(i)
    command(i, "status", "--wait", 10)
time.sleep(5)
result = give(waiting) if waiting else None
while (not result or result.returncode == 0) and height(0) < HAD + 400:
    result = give([next(source) for _ in range(10)])
now = status(0)
verdict(
    result.returncode == 0,
    (
        f"retain_blocks = 100 was set at height {before}; submit exits {result.returncode}; relay 0"
        f" is at {now['tip']['height']}, keeps blocks from {now['store']['lowest_block']},"
        f" {now['disk']['data_bytes'] // 10**6} MB, and says: {headline(0)}"
    ),
)
