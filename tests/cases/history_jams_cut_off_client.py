#!/usr/bin/python3
"""A client behind a neighbour must get every new block, and must not be `fresh` while it lacks one
below its tip.

It is a first `follow --blocks` with no relay in reach, so it also wants old blocks that the
neighbour does not keep. Its link is down for a second, in which three blocks come. With
--control it has `--history 0`.
"""
import time

from kit import chain
from kit.harness import CONTROL, DIR, events, output, state, until, verdict
from kit.meters import submit_all
from kit.neighbours import RELAYS, cut, relays, tip_of, uncut
from kit.wire import follow

relays()
old = chain.empty_chain(200)
submit_all(old)
follow("server", "--bind", "127.0.1.1", "--serve", "127.0.1.1:8405")
assert until(lambda: state("server") == "fresh", 8)
cut("127.0.2.1", RELAYS)
follow(
    "client",
    "--bind",
    "127.0.2.1",
    "--neighbour",
    "127.0.1.1:8405",
    "--blocks",
    DIR / "blocks",
    *(["--history", 0] if CONTROL else []),
)
assert until(lambda: tip_of("client") == old[-1].hash, 8), output("client")
time.sleep(3)
cut("127.0.2.1", "127.0.1.1")
new = chain.empty_chain(3, old[-1])
submit_all(new)
time.sleep(1)
uncut("127.0.2.1", "127.0.1.1")


def lacking():
    return [b.height for b in new if not (DIR / f"blocks/{b.hash}.raw").exists()]


until(lambda: not lacking(), 20)
verdict(
    not lacking(),
    (
        f"it lacks the new blocks at heights {lacking()} after 20 s, and its tip is at"
        f" {events('client', 'tip')[-1]['height']}; states told:"
        f" {[e['state'] for e in events('client', 'status')]}; gaps told: {events('client', 'gap')}"
    ),
)
