#!/usr/bin/python3
"""A new client with a path has the tip 5 s after it starts (P2). Twelve, each on a line of 100
Mbit/s that loses 45% each way. The tip has 900 kB. --control: no loss.
"""
import subprocess
import time

from kit.followers import Run, host_on_line, padded_chain, relays_for_other_hosts
from kit.harness import CONTROL, known_bug, until, verdict
from kit.meters import submit_all


def tips(run):
    return [tip["at"] for tip in run.of("tip") if tip["height"] == 3 and "at" in tip]


known_bug("deadline-223")
relays_for_other_hosts()
hosts = [host_on_line(n, 100, "3kb") for n in range(12)]
submit_all(padded_chain(3, 900_000))
RULE = (
    "add table ip c; add chain ip c i { type filter hook prerouting priority 0; };"
    " add rule ip c i iifname != lo numgen random mod 100 < 45 drop"
)
for there in [] if CONTROL else [[], *hosts]:
    subprocess.run([*there, "nft", RULE], check=True)
time.sleep(1)
took = []
for _ in range(2):
    runs = [
        (
            time.monotonic(),
            Run(
                "--relays-only",
                before=there,
                on_line=lambda _, line: line.update(at=time.monotonic()),
            ),
        )
        for there in hosts
    ]
    until(lambda: all(tips(run) for _, run in runs), 25)
    took += [round(min(tips(run), default=float("inf")) - began, 1) for began, run in runs]
    for _, run in runs:
        run.end()
verdict(
    max(took) <= 5,
    f"{sum(t > 5 for t in took)} of {len(took)} late: {sorted(took)}",
    bounded=max(took) <= 25,
)
