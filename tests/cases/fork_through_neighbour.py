#!/usr/bin/python3
"""A branch with more work must get to the relays through a neighbour, as it does directly.

(a) It forks 8 deep, and has 5 s. (b) It forks 105 deep, and has 30 s. With --deep (b) forks 520
deep, which is more than `submit` has under way, and has 90 s. With --far the neighbour is cut off
too, and has one of its own. With --control the relays are in reach.
"""
# Variant: --deep
import sys
import time

from kit import chain
from kit.harness import CONTROL, DIR, ROSTER, run, state, until, verdict
from kit.meters import submit_all
from kit.neighbours import RELAYS, cut, relays
from kit.wire import follow

DEPTH, LIMIT = (520, 90) if "--deep" in sys.argv else (105, 30)
relays()
best = chain.empty_chain(DEPTH + 15)
submit_all(best)
guide = []
if "--far" in sys.argv:
    follow("guide", "--bind", "127.0.3.1", "--serve", "127.0.3.1:8405")
    cut("127.0.1.1", RELAYS)
    guide = ["--neighbour", "127.0.3.1:8405"]
follow("server", "--bind", "127.0.1.1", "--serve", "127.0.1.1:8405", *guide)
assert until(lambda: state("server") == "fresh", 8)
if not CONTROL:
    cut("127.0.2.1", RELAYS)
results = []
for depth in 8, DEPTH:
    branch = chain.empty_chain(depth + 1, best[-depth - 1], tag=depth % 251)
    best = best[:-depth] + branch
    began = time.monotonic()
    for block in branch:
        (DIR / block.hash).write_bytes(block.raw)
    done = run(
        "tessera-client",
        "submit",
        "--roster",
        ROSTER,
        "--bind",
        "127.0.2.1",
        "--neighbour",
        "127.0.1.1:8405",
        "--timeout",
        LIMIT,
        *(DIR / b.hash for b in branch),
    )
    results.append(
        (done.returncode, round(time.monotonic() - began, 1), done.stdout.count("saved"))
    )
verdict(
    results[0][0] == results[1][0] == 0 and results[0][1] < 5,
    f"(exit, seconds, blocks saved): 8 deep {results[0]}, {DEPTH} deep {results[1]}",
)
