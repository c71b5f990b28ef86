#!/usr/bin/python3
"""A revocation outlasts a power cut, also if the data directory's sync failed when it was kept.

strace fails every sync of that directory during a reload, and then lets them pass. The file shows
the right bytes by then, and the relay must sync the directory all the same.

--control: no sync fails.
"""
import shutil

from kit.disks import trace
from kit.harness import CONTROL, DIR, ROSTER, output, ready, relay, until, verdict
from kit.meters import child
from kit.operators import edit, network, own, reload, sign
from kit.stores import data

network(2, signed=True)
relays = relay(0), relay(1)
assert ready()
slow = child(relays[0], "tessera-slow")
watch = "-e", "trace=fsync", "-P", data(0)
tracer = trace(slow, *watch, *([] if CONTROL else ["-e", "inject=fsync:error=EIO"]))
edit(ROSTER, "remove", "--pool", "pool-0")
sign(ROSTER)
shutil.copy(ROSTER, own(0))
reload(0)
if not CONTROL:
    assert until(lambda: "is not kept" in output("relay-0"), 5)
    tracer.terminate()
    tracer.wait()
    (DIR / "strace.log").unlink()
    trace(slow, *watch)
verdict(until(lambda: "= 0" in output("strace"), 6), f"its syncs since: {output('strace')}")
