#!/usr/bin/python3
"""A follower says `stale`, and runs --on-stale, within 5 s of being cut off, whatever its disk does
(P8). Its state disk takes 0.2 s a sync, and stalls for 15 s just after a tip. The relays stop then
too. --control leaves --ordered out.
"""
import atexit
import os
import signal
import subprocess
import time

from kit import chain
from kit.bridges import save
from kit.disks import SLOW, slow_syncs
from kit.followers import Run
from kit.harness import CONTROL, DIR, sh, until, verdict
from kit.neighbours import relays
from kit.ordered import STATE

both = relays()
*old, new = chain.empty_chain(11)
assert save(old).returncode == 0
STATE.mkdir()
sh(f"truncate -s 32m {DIR}/image && mkfs.ext4 -q {DIR}/image && mount -o loop {DIR}/image {STATE}")
atexit.register(subprocess.run, f"fsfreeze -u {STATE} 2> /dev/null; umount -l {STATE}", shell=True)
stalled = []


def stall_at_the_tip(_, line):
    if line["event"] == "tip" and line["hash"] == new.hash:
        sh(f"fsfreeze -f {STATE}")
        stalled.append(True)


flags = "--state", STATE, "--on-stale", f"touch {DIR}/alarm", *([] if CONTROL else ["--ordered"])
run = Run(*flags, on_line=stall_at_the_tip, env=slow_syncs(0.2))
assert until(lambda: run.at(old[-1]), 15)
time.sleep(1)
(DIR / "alarm").unlink(missing_ok=True)
SLOW.touch()
assert save([new]).returncode == 0
assert until(lambda: stalled, 10)
for each in both:
    os.killpg(each.pid, signal.SIGKILL)
cut = time.monotonic()


def told():
    return run.state() == "stale" and (DIR / "alarm").exists()


until(told, 15)
sh(f"fsfreeze -u {STATE}")
assert until(told, 10)
took = time.monotonic() - cut
last = [line.get("state", line["event"]) for line in run.lines[-5:]]
verdict(took < 6, f"`stale` came {took:.1f} s after the cut; the last lines: {last}")
