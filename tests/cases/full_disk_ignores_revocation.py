#!/usr/bin/python3
"""A signed edition reaches all relays in 15 s, and a removed key is then refused.

Relay 1's disk is full when a pool's key is revoked at relay 0. --control leaves the disk its
room.
"""
import atexit
import shutil
import subprocess
import time

from kit.harness import CONTROL, DIR, ROSTER, ready, relay, sh, start, verdict
from kit.operators import edit, headline, home, network, publish, serial, status

network(3, signed=True)
sh(f"mount -t tmpfs -o size=8m none {home(1)}/data")
atexit.register(sh, f"umount -l {home(1)}/data")
for i in range(3):
    relay(i)
assert ready(relays=3)
shutil.copy(ROSTER, old := DIR / "old.toml")
if not CONTROL:
    subprocess.run(["dd", "if=/dev/zero", f"of={home(1)}/data/filler"], capture_output=True)
edit(ROSTER, "remove", "--pool", "pool-0")
publish(0, (0, 2))
time.sleep(16)
start("revoked", "tessera-client", "follow", "--roster", old, "--key", DIR / "net/pool.key")
time.sleep(4)
heard = [pool["name"] for pool in status(1)["pools"] if pool["ever_heard"]]
verdict(
    serial(1) == 2 and not heard,
    f"relay 1 is at serial {serial(1)} of 2, hears the pools {heard}, and says: {headline(1)}",
)
