#!/usr/bin/python3
"""A path that is delayed by under a second still counts, so a client with 6 Mbit/s to itself must
have each block in 5 s (P2). Half a second before each block, a queue begins to build on the way
down, up to 0.8 s (--up: on the way up). With --control the line has had that delay all along.
"""
# Variant: --up
import sys
import time

from kit.arrivals import delays, settled, two_relays
from kit.harness import CONTROL, verdict
from kit.neighbours import padded
from kit.wires import Wire, held_up, host_behind

began = float("inf")


def queue(now):
    return 0.8 if CONTROL else min(max(now - began, 0), 0.8)


two_relays()
down, up = Wire(6, 0.01, queue=1), Wire(2, 0.01)
if "--up" in sys.argv:
    up = held_up(up, queue, in_order=True)
else:
    down = held_up(down, queue, in_order=True)
node, tip = settled(before=host_behind(0, down, up))
delays([node], tip := padded(tip, 1_500_000))  # It measures the line.

took = []
for _ in range(3):
    time.sleep(8)
    tip, began = padded(tip, 1_500_000), time.monotonic()
    time.sleep(0.5)
    took += delays([node], tip)
    began = float("inf")
verdict(max(took) < 5, f"blocks of 1.5 MB took {took} s")
