#!/usr/bin/python3
"""P3: a block that is called saved is on both relays' disks, also if its write-back failed while it
was being validated.

Relay 0's thin volume is full for a moment, and the log's inode then leaves the cache unless it is
open, as it may under memory pressure. Two stand-ins make that certain: strace stretches the
validation by 2 s, and toggling the DAX attribute has ext4 evict this one inode.

--control leaves out the eviction.
"""
import shutil
import time

from kit import chain
from kit.disks import ThinDisk, trace
from kit.harness import (
    CONTROL,
    DIR,
    ROSTER,
    init,
    output,
    ready,
    relay,
    sh,
    start,
    submit,
    until,
    verdict,
)
from kit.meters import child
from kit.stores import data, height, logs, padded, stop

init()
disk = ThinDisk(data(0))
relays = relay(0), relay(1)
assert ready()
first = padded(chain.GENESIS, 100)
second = padded(first, 900_000)
assert submit(first.raw).returncode == 0
delay = "inject=sync_file_range:delay_exit=2s"
trace(child(relays[0], "tessera-slow"), "-e", "trace=sync_file_range,fdatasync", "-e", delay)
disk.fill_pool()
(file := DIR / "second.raw").write_bytes(second.raw)
submitter = start("submit", "tessera-client", "submit", "--roster", ROSTER, "--timeout", 30, file)
assert until(lambda: "DELAYED" in output("strace"), 5)
time.sleep(0.7)
disk.free_pool()
if not CONTROL:
    sh(f"chattr +x {logs(0)[-1]} && chattr -x {logs(0)[-1]}")
saved = submitter.wait() == 0
for i, process in enumerate(relays):
    stop(process, i)
disk.reboot()
on_disk = any(second.raw in log.read_bytes() for log in logs(0))
shutil.rmtree(data(1))
relay(0)
relay(1)
survives = until(lambda: height(0) == 2, 8)
verdict(
    saved and on_disk and survives,
    f"saved: {saved}; failed syncs: {output('strace').count('= -1')}; on relay 0's disk: {on_disk};"
    f" after the loss of relay 1's disk, relay 0 is at height {height(0)} of 2",
)
