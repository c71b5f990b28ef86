#!/usr/bin/python3
"""A reader of `follow --ordered` that died gives the next height as --from. Its top block has lost
a race meanwhile, so it must be disconnected before a child of its rival is connected.
--after: it names that block by its hash. --control: the top block stays.
"""
# Variant: --after
import signal
import sys

from kit import chain
from kit.bridges import save
from kit.harness import CONTROL, until, verdict
from kit.neighbours import relays
from kit.ordered import ordered, stream

relays()
old = chain.empty_chain(20)
assert save(old).returncode == 0
first = ordered("--from", 10)
assert until(lambda: first.at(old[-1]), 15)
books = [line["hash"] for line in first.of("connect")]  # Here the reader dies.
assert books == [b.hash for b in old[9:]]

best = old if CONTROL else old[:-1]
best = best + chain.empty_chain(2, best[-1], tag=1)
assert save(best[-2:]).returncode == 0
assert until(lambda: first.of("connect")[-1]["hash"] == best[-1].hash, 15)
first.end(signal.SIGTERM)

second = ordered(*(("--after", books[-1]) if "--after" in sys.argv else ("--from", 21)))
assert until(lambda: second.at(best[-1]), 15)
for line in stream(second):
    if line["event"] == "disconnect" and books[-1] == line["hash"]:
        books.pop()
    if line["event"] == "connect":
        books.append(line["hash"])
told = [(line["seq"], line["event"], line["height"]) for line in stream(second)]
verdict(
    books == [b.hash for b in best[9:]],
    f"told {told}; block 20 of the reader is on the best chain: {books[10] == best[19].hash}",
)
