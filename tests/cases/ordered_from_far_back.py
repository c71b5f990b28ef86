#!/usr/bin/python3
"""`follow --ordered --from` begins at any height, and tells in its place what is pruned.

The chain is longer than a new client reads by itself. With --control nothing is pruned.
"""
# Variant: --control
import os
import signal
import time

from kit import chain
from kit.bridges import save
from kit.followers import Run, relays_for_other_hosts
from kit.harness import CONTROL, DIR, output, until, verdict

FROM, LENGTH = 7, int(os.environ.get("LENGTH", 3000))
relays_for_other_hosts(*["" if CONTROL else "retain_blocks = 1000"] * 2)
blocks = chain.empty_chain(LENGTH)
assert save(blocks).returncode == 0
flags = "--ordered", "--from", FROM, "--state", DIR / "state"
began, first = time.monotonic(), Run(*flags)
assert until(lambda: first.of("connect"), 60), output("follow")
first.end(signal.SIGKILL)
second = Run(*flags)
assert until(lambda: second.at(blocks[-1]), 120), output("follow")

lines = list({line["seq"]: line for line in first.lines + second.lines if "seq" in line}.values())
gap = lines.pop(0) if lines[0]["event"] == "gap" else {"from_height": FROM, "to_height": FROM - 1}
verdict(
    gap["from_height"] == FROM
    and (gap["to_height"] < FROM if CONTROL else FROM <= gap["to_height"] <= LENGTH - 1000)
    and [line.get("hash") for line in lines] == [b.hash for b in blocks[gap["to_height"] :]],
    f"{gap}, and {len(lines)} lines, in {time.monotonic() - began:.1f} s",
)
