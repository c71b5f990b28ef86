#!/usr/bin/python3
"""A relay announces a block before the floor's copy is written. P4 must hold all the same.

One relay takes a third block. Its files are then put back as a crash could have left them: the
copy of the block is new, and the floor's copy and the data directory are as before. The last is
also what a rolled back disk looks like. The relay must come back by itself, and never at height 2.

--invalid: the block breaks a rule, and the crash comes before the relay has withdrawn it. The relay
must come back at height 2.
"""
# Variant: --invalid
import shutil
import signal
import sys
import time

from kit import chain
from kit.harness import DIR, ROSTER, init, output, ready, relay, run, until, verdict
from kit.stores import data, height, status, stop

INVALID = "--invalid" in sys.argv
OWED = 2 if INVALID else 3


def give(block):
    """One relay cannot make it `saved`."""
    (DIR / "block").write_bytes(block.raw)
    run("tessera-client", "submit", "--roster", ROSTER, "--timeout", 1, DIR / "block")
    return block.hash in output("relay-0")


init(1)
process = relay(0)
assert ready(relays=1)
main = chain.empty_chain(2)
for block in main:
    assert until(lambda: give(block), 10)
assert until(lambda: height(0) == 2, 10)
stop(process, 0)
shutil.copytree(data(0), DIR / "old", ignore=shutil.ignore_patterns("*.sock"))
floor, candidate = sorted(data(0).parent.glob("floor-*"))
old_floor = floor.read_bytes()
candidate.unlink()

process = relay(0)
assert ready(relays=1)
third = chain.mine(main[-1], extra_reward=int(INVALID))
assert until(lambda: give(third), 10)
assert until(lambda: candidate.exists() and third.raw in candidate.read_bytes(), 10)
stop(process, 0, signal.SIGKILL)
shutil.rmtree(data(0))
(DIR / "old").rename(data(0))
floor.write_bytes(old_floor)
candidate.write_bytes(candidate.read_bytes()[:4096])  # its first slot

relay(0)
end = time.monotonic() + 15
while not (first := status(0)).get("advertising") and time.monotonic() < end:
    time.sleep(0.02)
verdict(
    first.get("advertising") and first["tip"]["height"] == OWED,
    f"it first advertised {first.get('tip')}, and owes height {OWED}",
)
