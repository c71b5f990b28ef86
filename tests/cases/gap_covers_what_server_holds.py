#!/usr/bin/python3
"""A client behind a server tells its gaps, and names no block in them that the server has.

The relays keep 100 of 1,600 blocks. The client left at block 10, and comes back with only a server
in reach. That one began at 700, and was cut off from 750 to 1,600, so it holds 700 to 750.
--control: the client reaches the relays too.
"""
import time

from kit.bridges import save
from kit.followers import Run, padded_chain, spans
from kit.harness import CONTROL, DIR, init, ready, relay, settings, until, verdict
from kit.neighbours import RELAYS, cut, heal
from kit.operators import lowest_block

OLD, OWN = "127.8.0.2", "127.9.0.2"
STOCK = 256
init()
for i in range(2):
    settings(i).write_text("retain_blocks = 100\n" + settings(i).read_text())
    relay(i)
assert ready()
flags = "--state", DIR / "state", "--bind", OWN
blocks, left = padded_chain(1600, 100), 10
assert save(blocks[:left]).returncode == 0
client = Run(*flags)
assert until(lambda: client.at(blocks[left - 1]), 15)
client.end()
assert save(blocks[:700]).returncode == 0
old = Run("--bind", OLD, "--serve", f"{OLD}:8500")
assert until(lambda: old.at(blocks[699]), 10)
assert save(blocks[700:750]).returncode == 0
assert until(lambda: old.at(blocks[749]), 10)
cut(OLD, RELAYS)
for begin in range(750, 1600, 50):
    assert save(blocks[begin : begin + 50]).returncode == 0
    time.sleep(0.5)
assert until(lambda: min(map(lowest_block, range(2))) > 1300, 20)
kept = range(min(map(lowest_block, range(2))), 1601)
heal()
assert until(lambda: old.at(blocks[-1]), 60)
if not CONTROL:
    cut(OWN, RELAYS)
client = Run(*flags, "--neighbour", f"{OLD}:8500")
fresh = until(lambda: client.at(blocks[-1]), 90)
gaps = [(line["from_height"], line["to_height"]) for line in client.of("gap")]
held = set([*range(700, 751), *kept][-STOCK:]) - set(kept)
held |= set(range(min(map(lowest_block, range(2))), 1601))
false = [height for height in held if any(first <= height <= last for first, last in gaps)]
verdict(fresh and not false, f"{client.state()}, gaps {gaps}; of those, held: {spans(false)}")
