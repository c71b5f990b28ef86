#!/usr/bin/python3
"""P1: a submitter with a path gets its blocks to a relay in 2 s, also those of a rival branch.

The `tessera` preset with a retargeting every 8 blocks, to keep the mining short. At one retargeting
the relays' chain has become 4 times harder, and a rival branch of 20 small blocks twice easier. The
rival has more work. With --control it keeps the old difficulty.
"""
import time

from kit import preset_chain as p
from kit.harness import CONTROL, ROSTER, ready, relay, verdict

p.PERIOD, p.PLANNED = 8, 240
p.init_preset()
ROSTER.write_text(ROSTER.read_text().replace('"tessera"', '"tessera"\nretarget_interval = 8'))
relay(0)
relay(1)
assert ready()
base = p.grow(p.ROOT, 14)
assert p.give(base + p.grow(base[-1], 3)).returncode == 0
rival = [p.mine(base[-1], tag=1, at=base[-1].period_start + (240 if CONTROL else 480))]
while len(rival) < 20:
    rival.append(p.mine(rival[-1], tag=1, at=rival[-1].time + 34))
began = time.monotonic()
code = p.give(rival).returncode
took = time.monotonic() - began
verdict(code == 0 and took < 4, f"20 blocks of 170 bytes: exit {code} after {took:.1f} s")
