#!/usr/bin/python3
"""A client that told of tips while its state disk was full gives the last of them after a restart,
and is fresh with no new block.

--control: the disk has room.
"""
from kit import chain
from kit.disks import fill, small_disk
from kit.followers import Run
from kit.harness import CONTROL, DIR, ROSTER, init, output, ready, relay, start, until, verdict
from kit.operators import save, stop

init()
relay(0)
relay(1)
assert ready()
disk = DIR / "disk"
small_disk(disk, 2)
made = chain.empty_chain(70)
save(made[:10])
first = Run("--state", disk / "state")
assert until(lambda: first.at(made[9]), 10)
first.end()

if not CONTROL:
    fill(disk)
bridge = start("bridge", "tessera-client", "bridge", "--roster", ROSTER, "--state", disk / "state")
# These outgrow the last page of the headers' file.
save(made[10:], timeout=30)
assert until(lambda: f"tip {made[-1].hash}" in output("bridge"), 20)
stop(bridge)
(disk / "filler").unlink(missing_ok=True)

again = Run("--state", disk / "state")
good = until(lambda: again.at(made[-1]), 15)
verdict(good, f"it is {again.state()}, with the tips {[tip['height'] for tip in again.of('tip')]}")
