#!/usr/bin/python3
"""A client with a chain of neighbours is `fresh`, and every block that it is owed is fetched or
told as a `gap` (K4, K9, K26).

The chain has 3,000 blocks. The relays keep all, and the server has followed from the start. A
cut-off `follow --state --blocks` starts for the first time and is `fresh`. It is restarted, and
must be `fresh` again.

--away: it has had all its history, and is away for the 3,000 blocks. --late: the server has only
just started too, from a checkpoint. --control: the chain has 200 blocks.
"""
# Variant: --away --late
import os
import sys
import time

from kit import chain
from kit.harness import CONTROL, DIR, events, state, until, verdict
from kit.meters import submit_all
from kit.neighbours import RELAYS, cut, relays, stop, tip_of
from kit.wire import follow


relays()
made = [chain.GENESIS]


def mine(count):
    made.extend(chain.empty_chain(count, made[-1]))
    submit_all(made[-count:])


def long_run():
    [mine(50) for _ in range(4 if CONTROL else int(os.environ.get("BLOCKS", 3000)) // 50)]
    time.sleep(8)


mine(3)
server = follow("server", "--bind", "127.0.1.1", "--serve", "127.0.1.1:8405")
assert until(lambda: state("server") == "fresh", 8)
if "--away" not in sys.argv:
    long_run()
cut("127.0.2.1", RELAYS)
flags = (
    "--bind",
    "127.0.2.1",
    "--neighbour",
    "127.0.1.1:8405",
    "--state",
    DIR / "state",
    "--blocks",
    DIR / "blocks",
)
first = follow("first", *flags)
assert until(lambda: state("first") == "fresh", 10)
time.sleep(8)
stop(first)
if "--away" in sys.argv:
    long_run()
if "--late" in sys.argv:
    stop(server)
    follow("late", "--bind", "127.0.1.1", "--serve", "127.0.1.1:8405")
    assert until(lambda: state("late") == "fresh", 8)
follow("second", *flags)
for _ in range(6):
    time.sleep(5)
    mine(1)
time.sleep(3)
lacking = [b.height for b in made[1:] if not (DIR / f"blocks/{b.hash}.raw").exists()]
verdict(
    state("second") == "fresh" and not (lacking and "--away" in sys.argv),
    (
        f"33 s after the restart: at the tip {tip_of('second') == made[-1].hash}; lacks"
        f" {len(lacking)} blocks, {lacking[:1] + lacking[-1:]}; gaps {events('second', 'gap')};"
        f" {events('second', 'status')[-1:]}"
    ),
)
