#!/usr/bin/python3
"""With --state, a restart brings again the blocks whose lines were never written (K9).

Nobody reads the lines of a new follower. A branch that forks below its first tip takes the lead,
and it is killed. Then the first branch wins after all. With --control the fork is above that tip.
"""
import fcntl
import os
import signal

from kit.followers import Run, padded_chain, spans, untold
from kit.harness import CONTROL, DIR, ROSTER, start, until, verdict
from kit.neighbours import relays
from kit.operators import save

relays()
best = padded_chain(28, 10)
rival = padded_chain(3 if CONTROL else 6, 10, best[20 if CONTROL else 17], tag=1)
save(best[:20])
_, full = os.pipe()
os.write(full, bytes(fcntl.fcntl(full, fcntl.F_GETPIPE_SZ)))
flags = "--state", DIR / "state", "--relays-only"
unread = start(
    "unread",
    "tessera-client",
    *("follow", "--roster", ROSTER, "--block-events", *flags),
    preexec_fn=lambda: os.dup2(full, 1),
)


def becomes_the_stored_tip(block):
    """The file has each header, and then each tip's once more."""
    file = DIR / "state/headers"
    return until(lambda: file.exists() and file.read_bytes().count(block.raw[:80]) > 1, 20)


assert becomes_the_stored_tip(best[19])
for blocks in best[20:23], rival:
    save(blocks)
    assert becomes_the_stored_tip(blocks[-1])
unread.send_signal(signal.SIGKILL)
unread.wait()
save(best[23:])
run = Run(*flags)
assert until(lambda: run.at(best[-1]), 20)
skipped = untold([run], best[19:])
verdict(not skipped, f"it says `fresh`, and no run wrote a line for {spans(skipped)}")
