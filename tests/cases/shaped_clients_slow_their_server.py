#!/usr/bin/python3
"""Cut-off clients on shaped lines get a block of 1 MB in 5 s from a server with room to spare (P2).

Eight clients, each in its own /24 on a line of 5 Mbit/s with a burst of 64 KB, share one server.
--control makes the lines even, with a burst of 3 KB.
"""
import time

from kit import chain
from kit.followers import Run, host_on_line, relays_for_other_hosts
from kit.harness import CONTROL, sh, until, verdict
from kit.neighbours import padded, tip_of
from kit.operators import save
from kit.wire import cut_off, follow

SERVER = "10.7.0.1:8405"
BURST = "3kb" if CONTROL else "64kb"

relays_for_other_hosts()
sh("ip addr add 10.7.0.1/32 dev lo")
save([tip := chain.mine(chain.GENESIS)])
follow("server", "--serve", SERVER, "--serve-mbit", 200)
assert until(lambda: tip_of("server") == tip.hash, 30)
roster = cut_off()
runs = [
    Run("--neighbour", SERVER, roster=roster, before=host_on_line(n, 5, BURST)) for n in range(8)
]
assert until(lambda: all(run.at(tip) for run in runs), 30)
took = []
while len(took) < 4 and max(took, default=0) < 5:
    time.sleep(3)
    save([tip := padded(tip, 990_000)], "--relays-only")
    began = time.monotonic()
    until(lambda: all(run.at(tip) for run in runs), 15)
    took.append(round(time.monotonic() - began, 1))
verdict(max(took) < 5, f"seconds to the last client: {took}")
