#!/usr/bin/python3
"""The losers of a race that starts within 100 blocks of the tip reach a client through a neighbour
in 5 s (P2). While a client is cut off from its only volunteer, a shorter branch with more work
beats a longer one, and nine rivals of single blocks follow. The client must then get the whole of
the longer branch. In the control there are two rivals, so the announcements still name that branch.
"""
import time

from kit import chain
from kit.bridges import save
from kit.followers import Run, spans, untold
from kit.harness import CONTROL, until, verdict
from kit.neighbours import RELAYS, cut, relays, uncut
from kit.retargets import grow

SERVER, CLIENT = "127.50.0.1", "127.60.0.1"

relays(retarget_interval=8, block_interval_s=4)
base = grow(chain.GENESIS, 40, 5)
assert save(base).returncode == 0
server = Run("--bind", SERVER, "--serve", f"{SERVER}:8405")
assert until(lambda: server.at(base[-1]), 10)
cut(CLIENT, RELAYS)
client = Run("--bind", CLIENT, "--neighbour", f"{SERVER}:8405")
assert until(lambda: client.at(base[-1]), 10)

cut(CLIENT, SERVER)
longer, shorter = grow(base[-1], 24, 5), [base[-1]]
for count, bits in (7, 0x207FFFFF), (8, 0x201FFFFF):
    shorter += grow(shorter[-1], count, 1, bits, tag=1)
rivals = [grow(shorter[-2], 1, 1, 0x201FFFFF, 2 + i)[0] for i in range(2 if CONTROL else 9)]
for some in longer, shorter[1:], rivals:
    assert save(some).returncode == 0
    assert until(lambda: not untold([server], some), 5)
time.sleep(3)  # The volunteer has passed on all earlier announcements by then.
uncut(CLIENT, SERVER)

owed = longer + shorter[1:] + rivals
in_time = until(lambda: not untold([client], owed), 5.5)
until(lambda: not untold([client], owed), 15)
verdict(
    in_time,
    f"in time: {in_time}; the tip is at {shorter[-1].height}; in the end the client lacks heights"
    f" {spans(untold([client], owed))}, and is {client.state()}",
)
