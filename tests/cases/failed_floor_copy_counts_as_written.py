#!/usr/bin/python3
"""P4: a relay announces no work of which `floor_dir` has no copy, and writes that once it can.

Relay 0's `floor_dir` is read-only while three blocks come, and is then sound again. Both data
directories are then restored from a backup. --control: `floor_dir` never fails.
"""
import json

from kit.disks import small_disk
from kit.floors import start_and_back_up, stop_and_restore
from kit.harness import CONTROL, DIR, init, relay, sh, until, verdict
from kit.operators import add_setting, headline, home, save


def announced():
    """The heights, over all of the relay's runs. Each regtest block has a work of 2."""
    lines = map(json.loads, (home(0) / "trace").read_text().split("\n")[:-1])
    return [int(line["work"], 16) // 2 - 1 for line in lines if line["event"] == "signed"]


init()
small_disk(floor_dir := DIR / "floor", 32)
add_setting(0, f'floor_dir = "{floor_dir}"\n[lab]\ntrace = "trace"')
relays, later = start_and_back_up()

sh(f"mount -o remount,{'rw' if CONTROL else 'ro'} {floor_dir}")
save(later)
says_why = CONTROL or until(lambda: "floor_dir" in headline(0), 5)
waits = CONTROL or max(announced()) == 2
sh(f"mount -o remount,rw {floor_dir}")
goes_on = until(lambda: max(announced()) == 5, 5)
stop_and_restore(relays)
relays = [relay(0), relay(1)]
falls = until(lambda: announced()[-1] < 5, 4)
verdict(
    says_why and waits and goes_on and not falls,
    f"relay 0 announced {announced()}; {says_why=}, {waits=}",
)
