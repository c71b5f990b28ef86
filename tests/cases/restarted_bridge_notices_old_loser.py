#!/usr/bin/python3
"""With --state, --on-header never gets a block with less work than before a restart.

Empty blocks lost races at heights 5 to 15. The tip, at 20, has 0.9 MB, and the bridge's line has
40 Mbit/s. The bridge is restarted cleanly, with no fault. --control: there was no race.
"""
import signal
import time

from kit.bridges import save, stop
from kit.chain import empty_chain, mine
from kit.followers import host_on_line, padded, relays_for_other_hosts
from kit.harness import CONTROL, DIR, ROSTER, output, start, until, verdict

relays_for_other_hosts()
host, blocks, runs = host_on_line(0, 40), empty_chain(19), DIR / "runs"
assert save([*blocks, padded(blocks[-1], 900_000)]).returncode == 0
assert CONTROL or save([mine(block, tag=1) for block in blocks[3:15:2]]).returncode == 0
flags = (
    "--roster",
    ROSTER,
    "--state",
    DIR / "state",
    "--on-header",
    f"echo $TESSERA_HEIGHT >>{runs}",
)
for count in range(4):
    bridge = start("bridge", "tessera-client", "bridge", *flags, before=host)
    assert until(lambda: output("bridge").count("at height 20") > count, 20)
    time.sleep(2)
    stop(bridge, signal.SIGTERM)
heights = list(map(int, runs.read_text().split()))
verdict(heights == sorted(heights), f"in four runs, --on-header ran for the heights {heights}")
