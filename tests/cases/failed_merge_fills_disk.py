#!/usr/bin/python3
"""A relay with 100 MB free takes 1.5 MB blocks, and does not keep filling that room while nothing
happens. With room again it merges.

Its coin database is due for a merge that needs more than is free.

--control leaves 1 GB free.
"""
import shutil
import time

from kit import chain
from kit.disks import await_rest, grow, small_disk, tables, written_mb
from kit.harness import CONTROL, init, output, ready, relay, sh, submit, until, verdict
from kit.meters import child, like_tessera
from kit.stores import data, padded


def sizes():
    return tables(0).values()


init()
like_tessera()
small_disk(data(0), 1500)
relays = relay(0), relay(1)
assert ready()
slow = child(relays[0], "tessera-slow")
# Up to a merged set of over 100 MB, with two new tables above it. The next few start the merge.
tip = grow(chain.GENESIS, 18)
await_rest(slow)
while sum(mb for mb in sizes() if mb > 20) < 100 or sum(mb < 20 for mb in sizes()) < 2:
    tip = grow(tip, 2)
    await_rest(slow)
if not CONTROL:
    sh(f"fallocate -l {(shutil.disk_usage(data(0)).free >> 20) - 170}M {data(0)}/filler")
tip = grow(tip, 6)
await_rest(slow, 12)

before = written_mb(slow)
time.sleep(4)
idle_mb = written_mb(slow) - before
for _ in range(6):
    tip = padded(tip, 1_500_000)
    assert submit(tip.raw).returncode == 0
    time.sleep(0.4)
refused = "No space left" in output("relay-0")
unmerged = set(tables(0))
(data(0) / "filler").unlink(missing_ok=True)
grow(tip, 8)
merges = until(lambda: unmerged - set(tables(0)), 20)
verdict(
    idle_mb < 20 and not refused and merges,
    f"in 4 idle seconds it wrote {idle_mb} MB; it held blocks back for lack of room: {refused};"
    f" with room it merged: {bool(merges)}",
)
