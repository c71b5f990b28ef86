#!/usr/bin/python3
"""`/events?after=HASH` goes on from the reader's top block, also if that was replaced. A bridge
with --state starts on a chain of 1,000 blocks, and has a reader at its tip. It is stopped. A branch
that forks 170 below the tip wins, and grows by 800. After the restart the reader must be led to the
tip.

--control: the branch forks 110 below.
--live: the bridge is not stopped, and the branch wins by two.
--follow: `follow` serves the API.
"""
# Variant: --live
# Variant: --follow
import json
import signal
import sys
import time

from kit import api, chain
from kit.bridges import save, start_bridge, stop
from kit.followers import Run
from kit.harness import CONTROL, DIR, known_bug, until, verdict
from kit.neighbours import relays

DEPTH, LIVE = 110 if CONTROL else 170, "--live" in sys.argv


def is_at(tip):
    return api.is_up() and json.loads(api.get("/status")[1])["tip"]["hash"] == tip.hash


def start_client(tip):
    flags = "--state", DIR / "state", "--api", api.PORT
    client = Run(*flags).process if "--follow" in sys.argv else start_bridge(*flags)
    assert until(lambda: is_at(tip), 30)
    return client


if not LIVE and "--follow" not in sys.argv:
    known_bug("client-5116")
relays()
old = chain.empty_chain(1000)
assert save(old).returncode == 0
time.sleep(4)  # The client is to start from a checkpoint, which takes the relays a moment.
client = start_client(old[-1])
reader = api.Reader(old[-1].hash)
assert until(lambda: reader.of("tip"), 10)
reader.after, reader.chain = old[-1 - DEPTH].hash, [block.hash for block in old[-DEPTH:]]
time.sleep(1.5)
if not LIVE:
    stop(client, signal.SIGTERM)
new = chain.empty_chain(DEPTH + (2 if LIVE else 800), old[-1 - DEPTH], tag=1)
assert save(new, timeout=60).returncode == 0
if not LIVE:
    time.sleep(3)
    start_client(new[-1])
until(lambda: reader.top() == new[-1].hash, 30)
verdict(
    reader.top() == new[-1].hash,
    f"{len(reader.of('disconnect'))} of {DEPTH} blocks were disconnected; the client is at the tip:"
    f" {is_at(new[-1])}; the reader's last answer: {reader.faults[-1:]}",
    bounded=is_at(new[-1]) and not reader.of("connect"),
)
