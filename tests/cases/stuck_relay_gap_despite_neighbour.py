#!/usr/bin/python3
"""A chain is as good as a path (P2), and a `gap` needs word that the blocks are pruned.

Relay 2's disk is full. A follower that was away returns in a hijack, and reaches only relay 2 and
a serving neighbour. It must get every block. --prunes: relay 2 is sound, and keeps 100 blocks.
--control cuts the follower off from relay 2 too.
"""
# Variant: --prunes
import sys

from kit import stuck
from kit.followers import Run, spans
from kit.harness import CONTROL, DIR, until, verdict

old = stuck.begin("--prunes" in sys.argv)
flags = *stuck.FLAGS, "--state", DIR / "state"
first = Run(*flags)
assert until(lambda: first.at(old[-1]), 10)
first.end()
owed = stuck.grow_and_hijack(old[-1], not CONTROL)
back = Run(*flags)


def lacking():
    got = {line["hash"] for line in back.of("block")}
    return [block.height for block in owed if block.hash not in got]


until(lambda: not lacking() or back.of("gap"), 120)
verdict(
    not lacking() and not back.of("gap"),
    f"it says {back.state()}, and lacks {spans(lacking())}; gaps: {back.of('gap')[:3]}",
)
