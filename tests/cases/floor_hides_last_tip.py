#!/usr/bin/python3
"""K9: after `follow` has exited on a full state disk, its first line repeats the last tip, also
while no relay answers.

The disk is full when 60 blocks come at once. `follow` exits 2, room is made, and it starts
again behind a cut.
--control: the file `floor` is removed in between.
"""
import subprocess
import time

from kit import chain
from kit.bridges import save
from kit.harness import CONTROL, DIR, events, init, ready, relay, sh, state, until, verdict
from kit.neighbours import RELAYS, cut, heal, stop
from kit.wire import follow

init()
relay(0)
relay(1)
assert ready()
(disk := DIR / "disk").mkdir()
sh(f"mount -t tmpfs -o size=2m,mode=700 tmpfs {disk}")
made = chain.empty_chain(70)
assert save(made[:10]).returncode == 0
flags = (
    "--block-events",
    "--bind",
    "127.0.2.1",
    "--state",
    disk / "state",
    "--blocks",
    DIR / "blocks",
    "--on-tip",
    f"echo $TESSERA_HEIGHT >> {DIR}/tips",
)
it = follow("a", *flags)
assert until(lambda: state("a") == "fresh", 8)
time.sleep(2)
subprocess.run(f"cat /dev/zero > {disk}/filler", shell=True, stderr=subprocess.DEVNULL)
assert save(made[10:]).returncode == 0
assert until(lambda: it.poll() is not None, 20)
(disk / "filler").unlink(missing_ok=True)
if CONTROL:
    (disk / "state/floor").unlink()
cut("127.0.2.1", RELAYS)
it = follow("b", *flags)
time.sleep(4)
early = events("b", "tip")
heal()
time.sleep(4)
stop(it)
sh(f"umount {disk}")
before, after = ([e["height"] for e in events(run, "tip")] for run in "ab")
verdict(early, f"last tip {before[-1]}; {len(early)} behind the cut; then {after[:1]}")
