#!/usr/bin/python3
"""With `--state`, each block of the best chain is delivered or told as a gap. Two followers stop on
a block that loses its race, and return once every relay has been started from a snapshot far above
it. The plain one must tell of the winner. The ordered one must at least say that it cannot know.

--control: that block wins.
"""
import shutil
import time

from kit import chain
from kit.followers import Run, spans, untold
from kit.harness import CONTROL, DIR, known_bug, ready, relay, until, verdict
from kit.operators import add_setting, command, make_new, network, own, save, stop


def follow():
    return Run("--state", DIR / "plain"), Run("--state", DIR / "ordered", "--ordered")


if not CONTROL:
    known_bug("client-5115")
network(3)
relays = [relay(i) for i in range(3)]
assert ready(30, 3)
save(first := chain.empty_chain(21))
before = follow()
assert until(lambda: all(run.at(first[-1]) for run in before), 20)
time.sleep(1.5)
for run in before:
    run.end()
save(later := chain.empty_chain(2480, first[-1 if CONTROL else -2], tag=1), timeout=60)
assert command(0, "snapshot", "--update-roster", "--depth", 300).returncode == 0
for i in 2, 1, 0:
    if i != 0:
        shutil.copy(own(0), own(i))
    stop(relays[i])
    make_new(i)
    add_setting(i, "retain_blocks = 300")
    relay(i)
    assert command(i, "status", "--wait", 30).returncode == 0

plain, ordered = follow()
assert until(lambda: plain.at(later[-1]) and ordered.process.poll() is not None, 60)
skipped = untold([plain], later)
verdict(
    not skipped,
    f"neither delivered nor in a gap: {spans(skipped)}; --ordered: exit {ordered.process.poll()}",
    bounded=len(skipped) <= 1 and ordered.process.poll() == 2,
)
