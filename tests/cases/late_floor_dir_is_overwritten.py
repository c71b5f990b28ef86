#!/usr/bin/python3
"""P4: while the floor's copy is intact, a relay never announces less than before.

Two relays announce height 5, and both data directories are restored from height 2. Relay 0 starts
before the disk of its `floor_dir` is mounted, and says that it cannot write there. The operator
mounts it. --control: it is mounted before the start.

With --unreadable the floor's copy cannot be read at first, and a block comes meanwhile. With
--writable the bare mount point can be written, so only the mount tells the relay of its floor.
With --block one comes right after the mount.
With --copied the operator copies the files to the bare mount point, and makes that writable.
"""
# Variant: --copied
# Variant: --unreadable
# Variant: --writable
# Variant: --writable --block
import sys
import time

from kit.floors import (
    DISK,
    MOUNT,
    give_floor_disk,
    mount,
    start_and_back_up,
    stop_and_restore,
    unmount,
)
from kit.harness import CONTROL, DIR, init, relay, sh, until, verdict
from kit.operators import headline, save, send
from kit.stores import failing_reads, status

UNREADABLE, WRITABLE = "--unreadable" in sys.argv, "--writable" in sys.argv
init()
give_floor_disk("rw" if WRITABLE else "ro")
relays, later = start_and_back_up()
save(later)
time.sleep(1)
assert status(0)["advertising"] and status(0)["tip"]["height"] == 5
stop_and_restore(relays)
newest = next(DISK.glob("floor-*-block"))
if not CONTROL:
    unmount()
fault = DIR / "fault"
fails = f'strstr(path, "/floor-0-") && !strstr(path, "-block") && !access("{fault}", F_OK)'
relay(0, env=failing_reads(fails))
relay(1)
time.sleep(4)
before = headline(0)
assert WRITABLE or not status(0).get("advertising")
if UNREADABLE:
    fault.touch()
if "--copied" in sys.argv:
    (DIR / "view").mkdir()
    sh(f"mount --bind {DIR} {DIR}/view && cp {DISK}/* {DIR}/view/mnt && umount {DIR}/view")
    sh(f"mount -o remount,bind,rw {MOUNT}")
elif not CONTROL:
    mount()
if UNREADABLE:
    send(later[:1], timeout=2)
    time.sleep(2)
    fault.unlink()
if "--block" in sys.argv:
    send(later[:1], timeout=2)
if WRITABLE:
    until(lambda: not status(0).get("advertising"), 5)
falls = until(lambda: status(0).get("advertising"), 5)
verdict(
    not falls and later[-1].raw in newest.read_bytes(),
    f"it had announced height 5. Before the mount: {before}. After: {headline(0)}",
)
