#!/usr/bin/python3
"""With `--state`, no later run of `follow` prints less work, and its first line repeats the last
tip (B6, K1, K9).

Four clients are away for 11,000 blocks, of which the last 200 are large. Each comes back on a
line of 6 to 10 Mbit/s, prints the newest tip, is stopped by SIGTERM 3 s later, and starts again.

--control: they are away for 9,000 blocks.
"""
import shutil
import time

from kit import chain
from kit.followers import Run, host_on_line, padded_chain, relays_for_other_hosts, side_by_side
from kit.harness import CONTROL, DIR, until, verdict
from kit.meters import submit_all

relays_for_other_hosts()
hosts = [host_on_line(n, mbit) for n, mbit in enumerate([6, 8, 10, 10])]
made = chain.empty_chain(8_810 if CONTROL else 10_810)
made += padded_chain(200, 900_000, made[-1])
submit_all(made[:10])
first = Run("--state", DIR / "state")
assert until(lambda: first.at(made[9]), 10)
time.sleep(1.5)
first.end()
submit_all(made[10:])
time.sleep(2)


def comes_back(n, there):
    flags = "--state", shutil.copytree(DIR / "state", DIR / f"state-{n}")
    second = Run(*flags, before=there)
    until(lambda: any(t["hash"] == made[-1].hash for t in second.of("tip")), 50)
    time.sleep(3)
    second.end()
    third = Run(*flags, before=there)
    until(lambda: third.of("tip"), 5)
    third.end()
    return second.of("tip")[-1]["height"], ([t["height"] for t in third.of("tip")] + [None])[0]


pairs = side_by_side(comes_back, hosts)
verdict(
    all(last == again for last, again in pairs),
    f"(last tip of a run, first tip of the next): {pairs}",
)
