#!/usr/bin/python3
"""A client is owed every block that is new after it has a tip (P2), and with --state no block is
skipped (clients.md). A client starts on a chain of 1,000 blocks, and then a branch that forks 170
below the tip wins. The client must tell of each of its blocks. In the control it forks 110 below.

--neighbour: it reaches the relays only through a serving client.
--hidden: it is a pool, and only its hidden address hears of that branch.
"""
# Variant: --neighbour
# Variant: --hidden
import sys
import time

from kit import chain
from kit.bridges import save
from kit.followers import Run, spans, untold
from kit.harness import CONTROL, DIR, until, verdict
from kit.neighbours import RELAYS, cut, relays

DEPTH, SERVER, CLIENT = 110 if CONTROL else 170, "127.50.0.1", "127.60.0.1"

relays()
old = chain.empty_chain(1000)
assert save(old).returncode == 0
time.sleep(4)  # The client is to start from a checkpoint, which takes the relays a moment.
flags = "--state", DIR / "state", "--blocks", DIR / "blocks", "--history", 0, "--bind", CLIENT
if "--neighbour" in sys.argv:
    server = Run("--bind", SERVER, "--serve", f"{SERVER}:8405")
    assert until(lambda: server.at(old[-1]), 10)
    cut(CLIENT, RELAYS)
    flags += "--neighbour", f"{SERVER}:8405"
if "--hidden" in sys.argv:
    flags += "--key", DIR / "net/pool.key", "--hidden-bind", "127.61.0.1"
client = Run(*flags)
assert until(lambda: client.at(old[-1]), 10)
if "--hidden" in sys.argv:
    time.sleep(3)  # A hidden address starts up to 2 s later.
    cut(CLIENT, RELAYS)
new = chain.empty_chain(DEPTH + 2, old[-1 - DEPTH], tag=1)
assert save(new).returncode == 0
assert until(lambda: client.of("tip")[-1]["hash"] == new[-1].hash, 40)
until(lambda: not untold([client], new), 40)
verdict(
    not untold([client], new),
    f"of the new blocks {new[0].height}-{new[-1].height} it has neither delivered nor called gone:"
    f" {spans(untold([client], new))}; it is {client.state()}",
)
