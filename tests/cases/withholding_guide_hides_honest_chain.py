#!/usr/bin/python3
"""One neighbour that withholds blocks must not keep them from a client that knows, and hears, an
honest neighbour that has them.

In a hijack, a client has listed neighbours: nine near by that are cut off too, an honest one
with a relay that is 30 ms away, and a quick one that passes attestations but no `Have`. With
--control there are only three that are cut off.
"""
import time

from kit import chain
from kit.harness import CONTROL, DIR, events, sh, state, until, verdict
from kit.meters import submit_all
from kit.neighbours import HAVE, RELAYS, cut, relays, status, tip_of
from kit.wire import TO_CLIENT, follow, forward


relays(3)
best = chain.empty_chain(3)
submit_all(best)
CLIENT, ROGUE, HONEST, stranded = (
    "127.50.0.1",
    "127.50.1.1",
    "127.90.0.1",
    [f"127.{51 + i}.0.1" for i in range(3 if CONTROL else 9)],
)
for host in stranded + [ROGUE]:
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


assert until(lambda: answering() == {*stranded, ROGUE, HONEST}, 30), answering()
sh(f"nft add rule ip t in ip saddr {ROGUE} udp sport 8405 @th,72,8 {HAVE | TO_CLIENT} drop")
cut(CLIENT, RELAYS)
for host in stranded:
    cut(host, RELAYS)
    cut(host, ROGUE)
    cut(host, HONEST)
time.sleep(12)
began = time.monotonic()
for _ in range(3):
    best.append(chain.mine(best[-1]))
    submit_all(best[-1:])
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
