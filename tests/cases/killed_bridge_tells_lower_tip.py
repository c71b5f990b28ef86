#!/usr/bin/python3
"""A bridge with --state tells no lower tip after a restart (P6).

It is killed while its syncs are slow, and then hears only a relay that lags. --control leaves the
disk quick. --power-cut also takes all that was not synced.
"""
# Variant: --power-cut
import atexit
import sys
import time

from kit import chain
from kit.bridges import cut, ports, relay_height, save, start_bridge, stop
from kit.disks import SLOW, slow_syncs
from kit.harness import CONTROL, DIR, ROSTER, init, output, ready, relay, sh, start, until, verdict
from kit.operators import cut_link
from kit.power import Disk


def tips():
    return list(map(int, output("tips").split()))


if power_cut := "--power-cut" in sys.argv:
    (DIR / "state").mkdir()
    disk = Disk(DIR / "state")
    atexit.register(sh, f"umount -l {disk.at}")
    disk.arm()
init(3)
for i in range(3):
    relay(i)
assert ready(20, 3)
blocks = chain.empty_chain(5)
(DIR / "tips.log").touch()
flags = "--state", DIR / "state", "--on-tip", f"echo $TESSERA_HEIGHT >> {DIR}/tips.log"
assert save(blocks[:1]).returncode == 0
bridge = start("first", "tessera-client", "bridge", "--roster", ROSTER, *flags, env=slow_syncs(10))
assert until(lambda: tips() == [1], 20)
time.sleep(1)
if not CONTROL:
    SLOW.touch()
for block in blocks[1:]:
    assert save([block]).returncode == 0
    assert until(lambda: block.height in tips(), 20)
    if block.height == 3:
        assert until(lambda: relay_height(2) == 3, 20)
        cut_link(0, 2)
        cut_link(1, 2)
time.sleep(0.3)
if power_cut:
    disk.cut()
stop(bridge)
SLOW.unlink(missing_ok=True)
if power_cut:
    assert disk.restore() == "synced"
cut(*ports("addresses")[:2])
start_bridge(*flags, fresh=False)
time.sleep(2)
verdict(tips() == sorted(tips()), f"--on-tip ran for {tips()}")
