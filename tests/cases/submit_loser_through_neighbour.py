#!/usr/bin/python3
"""C2, client-30: a cut-off `submit LOSER NEXT` gets NEXT, the new tip, out through a neighbour.

The relays ask validators, so the race's loser gets no verdict. --control: `submit NEXT LOSER`.

--direct: the same order as the fault, with no cut.
"""
import sys
import time

from kit import chain
from kit.bridges import node, validate_by
from kit.harness import (
    CONTROL,
    DIR,
    ROSTER,
    init,
    output,
    ready,
    relay,
    start,
    state,
    until,
    verdict,
)
from kit.meters import Follower, submit_all
from kit.neighbours import RELAYS, cut
from kit.wire import follow

sys.path.insert(0, "tests/cases")


init()
for i in (0, 1):
    node(9100 + i)
    validate_by(i, 9100 + i)
relay(0)
relay(1)
assert ready(20)
made = chain.empty_chain(5)
submit_all(made[:4])
follow("server", "--bind", "127.0.1.1", "--serve", "127.0.1.1:8405")
assert until(lambda: state("server") == "fresh", 10)
if "--direct" not in sys.argv:
    cut("127.0.2.1", RELAYS)
watcher = Follower()
time.sleep(1)
files = [DIR / "loser", DIR / "next"]
files[0].write_bytes(chain.mine(made[2], tag=1).raw)
files[1].write_bytes(made[4].raw)
flags = "--bind", "127.0.2.1", "--neighbour", "127.0.1.1:8405"
began = time.monotonic()
done = start(
    "submit",
    "tessera-client",
    "submit",
    "--roster",
    ROSTER,
    *flags,
    *files[:: -1 if CONTROL else 1],
)
took = watcher.wait(made[4], began, 15)
verdict(
    took < 10,
    f"the new tip reached a client after {took:.1f} s; exit {done.poll()}. {output('submit')}",
)
