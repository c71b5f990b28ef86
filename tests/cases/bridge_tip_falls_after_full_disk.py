#!/usr/bin/python3
"""K1, B6: with --state a tip only moves to more work, across restarts too. K24: the bridge works on
with a full disk.

The disk fills, 100 blocks come, and the bridge is stopped cleanly and started again. Control:
the disk has room.
"""
import signal
import subprocess
import time

from kit.bridges import save, start_bridge, stop
from kit.chain import empty_chain
from kit.harness import CONTROL, DIR, init, ready, relay, sh, verdict

init()
relay(0)
relay(1)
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
it = start_bridge(*flags)
time.sleep(2)
stop(it)
sh(f"umount {disk}")
tips = list(map(int, (DIR / "tips").read_text().split()))
verdict(tips == sorted(tips), f"the hook's last heights were {tips[-4:]}")
