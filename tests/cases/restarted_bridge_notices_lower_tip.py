#!/usr/bin/python3
"""With --state, --on-header never gets a block with less work than before a restart.

One of three relays is cut off from the mesh at height 3, and the others go on to 8. The bridge is
restarted cleanly, and for 3 s reaches only that one. --control: `follow` in its place.
"""
import signal
import time

from kit.bridges import cut, ports, relay_height, save, stop
from kit.chain import empty_chain
from kit.harness import CONTROL, DIR, ROSTER, start, until, verdict
from kit.neighbours import relays

relays(3)
blocks, runs = empty_chain(8), DIR / "runs"
runs.touch()
flags = (
    "--roster",
    ROSTER,
    "--state",
    DIR / "state",
    "--on-header",
    f"echo $TESSERA_HEIGHT >>{runs}",
)
command = "client", "tessera-client", "follow" if CONTROL else "bridge", *flags
assert save(blocks[:3]).returncode == 0 and until(lambda: relay_height(2) == 3, 10)
client = start(*command)
time.sleep(1)
cut(ports("mesh_addresses")[2])
assert save(blocks[3:], "--relay", 0).returncode == 0
assert until(lambda: "8" in runs.read_text(), 10)
time.sleep(2)
stop(client, signal.SIGTERM)
assert relay_height(2) == 3
cut(*ports("addresses")[:2])
start(*command)
time.sleep(3)
heights = list(map(int, runs.read_text().split()))
verdict(heights == sorted(heights), f"--on-header ran for the heights {heights}")
