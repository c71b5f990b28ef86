#!/usr/bin/python3
"""The tip that `status` gives is a block that the client holds, and never falls (B6, K1).

A `follow --state` at height 10 is away for 1,000 blocks, of which the last 150 are large, and
comes back on an even line of 4 Mbit/s.

--control: it is away for 500 blocks.
"""
import re
import time

from kit import chain
from kit.followers import Run, host_on_line, padded_chain, relays_for_other_hosts, spans
from kit.harness import CONTROL, DIR, run, until, verdict
from kit.meters import submit_all

relays_for_other_hosts()
there = host_on_line(0, 4, "3kb")
made = chain.empty_chain(360 if CONTROL else 860)
made += padded_chain(150, 900_000, made[-1])
submit_all(made[:10])
first = Run("--state", DIR / "state")
assert until(lambda: first.at(made[9]), 10)
time.sleep(1.5)
first.end()
submit_all(made[10:])
time.sleep(1)
second, heights, end = Run("--state", DIR / "state", before=there), [], time.monotonic() + 8
while time.monotonic() < end:
    report = run("tessera-client", "status", "--state", DIR / "state").stdout
    if (found := re.search(r"(?m)^  height: (\d+)", report.split("\n\n")[0])) and (
        height := int(found[1])
    ) not in [0, *heights[-1:]]:
        heights.append(height)
tips = [line["height"] for line in second.of("tip")]
verdict(
    heights == sorted(heights) and set(heights) <= set(tips),
    f"`status` gave heights {heights[:8]}; `follow` printed tips {spans(tips)}",
)
