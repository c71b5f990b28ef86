#!/usr/bin/python3
"""Reordering excuses nothing: a client on a line of 100 Mbit/s that loses nothing must have each
block in 5 s (P2). Each packet is held for up to 80 ms, so packets pass each other. With --up that
is an uplink of 20 Mbit/s, over which `submit` has 2.6 s (P1). With --control they are held as long,
but keep their order.
"""
# Variant: --up
import sys
import time

from kit import chain
from kit.arrivals import full_blocks, settled, two_relays
from kit.harness import CONTROL, DIR, ROSTER, output, start, verdict
from kit.neighbours import padded
from kit.wires import Wire, held_up, host_behind, up_to


def shuffled(mbit):
    return held_up(Wire(mbit, 0.01), up_to(0.08), in_order=CONTROL)


two_relays()
if "--up" in sys.argv:
    there, tip, took = host_behind(0, Wire(100, 0.01), shuffled(20)), chain.GENESIS, []
    for _ in range(3):
        (DIR / "large").write_bytes((tip := padded(tip, 1_500_000)).raw)
        began = time.monotonic()
        words = "submit", "--roster", ROSTER, "--timeout", 15, DIR / "large"
        assert start("submit", "tessera-client", *words, before=there).wait() == 0, output("submit")
        took.append(round(time.monotonic() - began, 1))
    verdict(max(took) < 2.6, f"blocks of 1.5 MB took {took} s to be saved")
node, tip = settled(before=host_behind(0, shuffled(100), Wire(10, 0.01)))
took = full_blocks(node, tip, 4, pause=1, patience=20)
verdict(max(took) < 5, f"blocks of 1.5 MB took {took} s")
