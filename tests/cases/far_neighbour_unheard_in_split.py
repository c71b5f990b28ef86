#!/usr/bin/python3
"""A client whose own relays lack a block must get it through a neighbour that has it, and must not
stay `fresh`. All parties are honest.

The mesh of four relays is split in halves. The client and five near neighbours reach one half,
and a neighbour 30 ms away reaches the other, where blocks are saved. With --control there are
only two near neighbours.
"""
import time

from kit import chain
from kit.harness import (
    CONTROL,
    DIR,
    events,
    init,
    move_relays_to,
    ready,
    relay,
    state,
    until,
    verdict,
)
from kit.meters import submit_all
from kit.neighbours import cut, status, tip_of
from kit.wire import follow, forward

init(4)
RA = [f"127.0.0.{11+i}" for i in range(4)]
move_relays_to(*RA)
for i in range(4):
    relay(i)
assert ready(20, 4)
best = chain.empty_chain(3)
submit_all(best)
CLIENT, HONEST, stranded = (
    "127.50.0.1",
    "127.90.0.1",
    [f"127.{51 + i}.0.1" for i in range(2 if CONTROL else 5)],
)
for host in stranded:
    follow(host, "--bind", host, "--serve", f"{host}:8405")
forward((HONEST, 8405), (HONEST, 8406), 0.015)
follow(HONEST, "--bind", HONEST, "--serve", f"{HONEST}:8406", "--serve-outside-port", 8405)
time.sleep(3)
follow("client", "--bind", CLIENT, "--state", DIR / "state")


def answering():
    return {
        n["address"].split(":")[0]
        for n in status(DIR / "state").get("neighbours", [])
        if n["answers"]
    }


assert until(lambda: answering() == {*stranded, HONEST}, 30), answering()
for a in RA[:2]:
    for b in RA[2:] + [CLIENT] + stranded:
        cut(a, b)
for host in stranded:
    cut(host, HONEST)
for b in RA[2:]:
    cut(b, HONEST)
    cut(b, "127.0.70.1")
time.sleep(12)
began = time.monotonic()
for _ in range(3):
    best.append(chain.mine(best[-1]))
    submit_all(best[-1:], "--relay", 0, "--bind", "127.0.70.1")
    assert until(lambda: tip_of(HONEST) == best[-1].hash, 5)
    if until(lambda: tip_of("client") == best[-1].hash, 15):
        break
took, now = time.monotonic() - began, status(DIR / "state")
verdict(
    took < 5,
    (
        f"after {took:.1f} s the client is {state('client')} at height"
        f" {events('client', 'tip')[-1]['height']}, and the honest neighbour at {best[-1].height};"
        f" the client says of it: {[n for n in now['neighbours'] if HONEST in n['address']]}"
    ),
)
