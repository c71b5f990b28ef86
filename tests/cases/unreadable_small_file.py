#!/usr/bin/python3
"""A file beside the block log that cannot be read must not keep a relay from starting (C13, C14).

Each read of one file fails with EIO. The editions have a second copy, so the relay must start at
once. For the records of the restart rule it must wait in one process, so that it can tell a bad
sector from a passing error, and say so.

--control: no read fails.
"""
# Variant: FILE=floor-0-
# Variant: FILE=data/signed-roster
# Variant: FILE=signed-roster-0-
import os
import time

from kit import chain
from kit.harness import CONTROL, DIR, output, ready, relay, verdict
from kit.operators import headline, network, save, serial, stop
from kit.stores import failing_reads

FILE, FAULT = os.environ.get("FILE", "witnessed"), DIR / "fault"
network(2, signed=True)
first, _ = relay(0), relay(1)
assert ready()
save(chain.empty_chain(3))
stop(first)
if not CONTROL:
    FAULT.touch()
relay(0, env=failing_reads(f'strstr(path, "{FILE}") && access("{FAULT}", F_OK) == 0'))
waits = "signed-roster" not in FILE and not CONTROL
if waits:
    time.sleep(4)
said = headline(0)
if waits:
    FAULT.unlink()
back = ready()
ended = output("relay-0").count("tessera-slow ended with exit code 1")
verdict(
    back and serial(0) == 1 and ended == 0 and (FILE in said or not waits),
    f"ready: {back}; the slow path ended {ended} times; meanwhile: {said}",
)
