#!/usr/bin/python3
"""A client on a policed line of 20 Mbit/s has each block in 5 s (P2), and draws about one copy. The
policer passes 2,000 large datagrams a second, with a burst of 10 (--tight: of 3). --control: a
shaper of that rate and burst, which has a queue.
"""
import subprocess
import sys
import time

from kit.followers import Run, host_on_line, padded_chain, relays_for_other_hosts
from kit.harness import CONTROL, until, verdict
from kit.meters import submit_all

burst = 3 if "--tight" in sys.argv else 10
relays_for_other_hosts()
there = host_on_line(0, 20, f"{burst * 1300}b") if CONTROL else host_on_line(0, 1000)
if not CONTROL:
    subprocess.run(
        [
            *there,
            "nft",
            "add table ip c; add chain ip c i { type filter hook prerouting priority 0; };"
            " add rule ip c i meta length > 600 limit rate over 2000/second"
            f" burst {burst} packets drop",
        ],
        check=True,
    )
made = padded_chain(1, 10)
submit_all(made)
client = Run("--relays-only", before=there)
assert until(lambda: client.at(made[0]), 30)
took = []
for block in padded_chain(3, 900_000, made[0]):
    submit_all([block])
    began = time.monotonic()
    until(lambda: client.of("tip")[-1]["hash"] == block.hash, 12)
    took.append(round(time.monotonic() - began, 1))
    time.sleep(2)
copies = int(next(r for r in open("/proc/net/dev") if " v0:" in r).split(":")[1].split()[8]) / 2.7e6
verdict(
    max(took) < 5 and copies < 3,
    f"seconds: {took}; the relays sent {copies:.1f} copies of each block",
)
