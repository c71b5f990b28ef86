#!/usr/bin/python3
"""A relay never goes back to an older edition while its copy in floor_dir is intact.

An edition removes relay 2, and reaches relay 0 by the mesh. Relay 0 loses its data directory, and
starts before the disk of its `floor_dir` is mounted, while relay 1 is down. The operator mounts it,
and later restarts the relay. --control: it is mounted before the start.

--writable: the bare mount point can be written. --new-key: relay 0 has since changed to a key that
only the editions list.
"""
# Variant: --writable
# Variant: --new-key
import shutil
import sys
import time

from kit import chain
from kit.floors import DISK, give_floor_disk, mount, unmount
from kit.harness import CONTROL, ROSTER, ready, relay, verdict
from kit.operators import change_key, edit, headline, network, publish, save, serial, soon
from kit.stores import data, status, stop

network(3, signed=True)
give_floor_disk("rw" if "--writable" in sys.argv else "ro")
relays = [relay(i) for i in range(3)]
assert ready(20, 3)
save(chain.empty_chain(3))
edit(ROSTER, "remove", "--relay", 2)
publish(1, [0, 1])
if "--new-key" in sys.argv:
    change_key(0, 1, [0, 1])
newest = serial(0)
for i in range(2):
    stop(relays[i], i)
shutil.rmtree(data(0))
copy = next(DISK.glob("signed-roster-*"))
before = copy.stat().st_size
if not CONTROL:
    unmount()
relays[0] = relay(0)
time.sleep(4)
if not CONTROL:
    mount()
heeded = soon(lambda: serial(0) == newest, 15)
stop(relays[0], 0)
relay(0)
time.sleep(3)
peers = len(status(0)["peers"])
verdict(
    heeded and serial(0) == newest,
    f"serial {serial(0)}, peers {peers}; the copy had {before} bytes and has {copy.stat().st_size};"
    f" {headline(0)}",
)
