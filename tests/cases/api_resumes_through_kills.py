#!/usr/bin/python3
"""A reader of --api that names only its top block gets the best chain in order, and each block of
it, through reorganisations and kills of the client. One reorganisation comes while the client is
down, and the reader starts below the headers that a new client has.
"""
# Variant: COMMAND=bridge
# Variant: COMMAND=bridge STATE=kept
# Variant: STATE=kept
import os

from kit import chain
from kit.api import PORT, Reader, get
from kit.harness import DIR, ROSTER, start, until, verdict
from kit.neighbours import relays
from kit.operators import save

COMMAND = os.environ.get("COMMAND", "follow")
FLAGS = ["--state", DIR / "state"] if "STATE" in os.environ else []
FLAGS += ["--blocks", DIR / "blocks", "--history", 3] if FLAGS and COMMAND == "follow" else []


def client():
    return start("client", "tessera-client", COMMAND, "--roster", ROSTER, "--api", PORT, *FLAGS)


def reach(blocks):
    owed = [block.hash for block in blocks[1:]]
    assert until(lambda: reader.chain == owed, 20), (reader.lines[-3:], reader.faults)


def replace(depth, tag):
    best[-depth:] = chain.empty_chain(depth + 1, best[-depth - 1], tag)
    save(best[-depth - 1 :])


relays()
save(best := chain.empty_chain(1300))
running = client()
reader = Reader(best[0].hash)
reach(best)
replace(2, 1)
reach(best)
running.kill()
running.wait()
replace(3, 2)
running = client()
reach(best)
wrong = [b.height for b in best[:2] + best[-12:] if get(f"/block/{b.hash}") != (200, b.raw)]
undone = [line["height"] for line in reader.of("disconnect")]
is_fresh = until(lambda: reader.of("status")[-1]["state"] == "fresh", 10)
verdict(
    is_fresh and not wrong and not reader.faults and undone == [1300, 1299, 1301, 1300, 1299],
    f"undone: {undone}; wrong blocks: {wrong}; faults: {reader.faults}",
)
