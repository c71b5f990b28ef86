#!/usr/bin/python3
"""P4: while the floor's copy is intact, a relay never announces less than before.

Two relays announce height 5, and both data directories are restored from height 2. Relay 0 starts
before the disk of its `floor_dir` is mounted, and says that it cannot write there. The operator
mounts it. --control: it is mounted before the start.
"""
import atexit
import shutil
import subprocess
import time

from kit import chain
from kit.harness import CONTROL, DIR, init, ready, relay, sh, until, verdict
from kit.operators import add_setting, headline, save
from kit.stores import data, status, stop

init()
disk, mount = DIR / "disk", DIR / "mnt"
disk.mkdir()
mount.mkdir()
sh(f"mount --bind -o ro {mount} {mount} && mount --bind {disk} {mount}")
atexit.register(subprocess.run, f"umount -l {mount}; umount -l {mount}", shell=True)
add_setting(0, f'floor_dir = "{mount}"')
relays = [relay(0), relay(1)]
assert ready()
main = chain.empty_chain(5)
save(main[:2])
time.sleep(1)
for i in range(2):
    shutil.copytree(data(i), DIR / f"backup-{i}", ignore=shutil.ignore_patterns("*.sock", ".*"))
save(main[2:])
time.sleep(1)
assert status(0)["advertising"] and status(0)["tip"]["height"] == 5
for i in range(2):
    stop(relays[i], i)
    shutil.rmtree(data(i))
    (DIR / f"backup-{i}").rename(data(i))
if not CONTROL:
    sh(f"umount {mount}")
relays = [relay(0), relay(1)]
time.sleep(4)
before = headline(0)
assert not status(0).get("advertising")
if not CONTROL:
    sh(f"mount --bind {disk} {mount}")
falls = until(lambda: status(0).get("advertising"), 5)
verdict(
    not falls,
    f"it had announced height 5. Before the mount: {before}. After: {headline(0)}",
)
