#!/usr/bin/python3
"""K1, B6: with --state a tip only moves to more work, across restarts too. K24: the bridge works on
with a full disk.

The disk fills, 100 blocks come, and the bridge is stopped cleanly and started again. Control:
the disk has room. --lagging: the relays that it then finds have only 60 of the blocks.
"""
# Variant: --lagging
import os
import shutil
import signal
import subprocess
import sys
import time

from kit.bridges import save, start_bridge, stop
from kit.chain import empty_chain
from kit.harness import CONTROL, DIR, init, ready, relay, sh, until, verdict

init()
shutil.copytree(DIR / "net", DIR / "unused")
relays = [relay(0), relay(1)]
assert ready()
(disk := DIR / "disk").mkdir()
sh(f"mount -t tmpfs -o size=2m,mode=700 tmpfs {disk}")
made = empty_chain(110)
assert save(made[:10]).returncode == 0
flags = "--state", disk / "state", "--on-newest-tip", f"echo $TESSERA_HEIGHT >> {DIR}/tips"
it = start_bridge(*flags)
time.sleep(2)
if not CONTROL:
    subprocess.run(f"cat /dev/zero > {disk}/filler", shell=True, stderr=subprocess.DEVNULL)
assert save(made[10:]).returncode == 0
time.sleep(3)
stop(it, signal.SIGTERM)
if "--lagging" in sys.argv:
    for each in relays:
        os.killpg(each.pid, signal.SIGKILL)
        each.wait()
    shutil.rmtree(DIR / "net")
    (DIR / "unused").rename(DIR / "net")
    relay(0)
    relay(1)
    assert ready() and save(made[:60]).returncode == 0
it = start_bridge(*flags, fresh="--lagging" not in sys.argv)
time.sleep(2)
assert save([*made[60:], *empty_chain(1, made[-1])]).returncode == 0
assert until(lambda: "111" in (DIR / "tips").read_text().split(), 10)
stop(it)
sh(f"umount {disk}")
tips = list(map(int, (DIR / "tips").read_text().split()))
verdict(tips == sorted(tips), f"the hook's last heights were {tips[-6:]}")
