#!/usr/bin/python3
"""With `--ordered --after HASH`, a block that --state knows and that was replaced is first
disconnected (clients.md). A spare follower holds a branch that lost to a shorter one with more
work, and is restarted for a reader whose top block is that branch's last. It must lead the reader
to the tip, and be `fresh`.

--control: the reader's top is lower on that branch, at the tip's height.
"""
from kit.bridges import save
from kit.followers import Run
from kit.harness import CONTROL, until, verdict
from kit.ordered import STATE, ordered
from kit.retargets import fast_branch, relays_on_slow_chain

slow = relays_on_slow_chain()
spare = Run("--state", STATE)
assert until(lambda: spare.at(slow[-1]), 10)
fast = fast_branch(slow, 23)
assert save(fast).returncode == 0
assert until(lambda: spare.at(fast[-1]), 10)
spare.end()

top = 23 if CONTROL else 30
again = ordered("--after", slow[top - 1].hash)
wanted = [block.hash for block in [*reversed(slow[10:top]), *fast]]


def steps():
    return [line["hash"] for line in list(again.lines) if "seq" in line]


verdict(
    until(lambda: steps() == wanted and again.state() == "fresh", 20),
    f"{len(steps())} of {len(wanted)} lines came; exit code {again.process.poll()};"
    f" it is {again.of('status')[-1:]}",
)
