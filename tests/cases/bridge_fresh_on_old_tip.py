#!/usr/bin/python3
"""A client whose tip has waited 3.5 s for the disk is `stale` (`slow_disk`), and never `fresh` with
an old tip (P8). A bridge's state disk, a small file system of its own, stalls while three blocks
come. --fails: the disk fails instead. --control: the disk works.
"""
# Variant: --fails
import atexit
import subprocess
import sys
import time
from urllib.request import ProxyHandler, build_opener

from kit import chain
from kit.bridges import save, start_bridge
from kit.harness import CONTROL, DIR, output, sh, until, verdict
from kit.neighbours import relays
from kit.power import Disk

STATE = DIR / "state"
STATE.mkdir()
disk = Disk(STATE)
atexit.register(subprocess.run, f"fsfreeze -u {STATE} 2> /dev/null; umount -l {STATE}", shell=True)
disk.arm()
relays()
blocks = chain.empty_chain(5)
assert save(blocks[:2]).returncode == 0
(DIR / "hooks.log").touch()
hooks = "--on-tip", f"echo $TESSERA_HEIGHT >> {DIR}/hooks.log"
hooks += "--on-stale", f"echo $TESSERA_REASON >> {DIR}/hooks.log"
start_bridge("--state", STATE, "--metrics", 8406, *hooks)
assert until(lambda: "2" in output("hooks"), 10)
time.sleep(2)
if not CONTROL:
    disk.cut() if "--fails" in sys.argv else sh(f"fsfreeze -f {STATE}")
for block in blocks[2:]:
    assert save([block]).returncode == 0
time.sleep(6)
told = output("hooks").split()
page = build_opener(ProxyHandler({})).open("http://127.0.0.1:8406/metrics", timeout=5).read()
shown = dict(line.rsplit(" ", 1) for line in page.decode().splitlines() if " " in line)
height = shown["tessera_bridge_tip_height"]
fresh = shown['tessera_bridge_status{state="fresh"}'] == "1"
verdict(
    not fresh or (height == "5" and "5" in told),
    f"6 s after tip 5: fresh {fresh} at height {height}; the hooks had {told}",
)
