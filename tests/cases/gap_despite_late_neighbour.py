#!/usr/bin/python3
"""A chain is as good as a path (P2), also if it is slow to bring the first block.

A follower that was away returns in a hijack. It reaches only a relay that has pruned what it owes,
and a serving neighbour, which has no way to the other relays for 15 s. It must get every block, and
tell no gap. --restart: it has told the gap in a run that knew only that relay, and must fill it in
the next. --control: the neighbour has its way from the start.
"""
# Variant: --restart
import sys
import time

from kit import stuck
from kit.followers import Run, spans
from kit.harness import CONTROL, DIR, until, verdict
from kit.keepers import roster_without
from kit.neighbours import cut, uncut

SERVER = "127.0.0.2"
old = stuck.begin(prunes=True)
own_flags = "--state", DIR / "state"
first = Run(*stuck.FLAGS, *own_flags)
assert until(lambda: first.at(old[-1]), 10)
first.end()
owed = stuck.grow_and_hijack(old[-1], spares_relay_2=True)
runs, keepers = [], []
if "--restart" in sys.argv:
    runs.append(Run("--bind", stuck.ME, "--relays-only", *own_flags, roster=roster_without(0, 1)))
    assert until(lambda: runs[0].of("gap") and runs[0].at(owed[-1]), 90)
    runs[0].end()
elif not CONTROL:
    keepers = stuck.ADDRESSES[:2]
for address in keepers:
    cut(SERVER, address)
runs.append(back := Run(*stuck.FLAGS, *own_flags))
if keepers:
    time.sleep(15)
for address in keepers:
    uncut(SERVER, address)


def lacking():
    got = {line["hash"] for run in runs for line in run.of("block")}
    return [block.height for block in owed if block.hash not in got]


until(lambda: not lacking() or back.of("gap"), 120)
verdict(
    not lacking() and not back.of("gap"),
    f"it says {back.state()}, and lacks {spans(lacking())}; gaps: {back.of('gap')[:3]}",
)
