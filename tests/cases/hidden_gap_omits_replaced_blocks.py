#!/usr/bin/python3
"""With --state every block is delivered or told as a `gap`, also with a hidden address (K9).

While the pool is cut off its last two blocks are replaced, and the relays prune the replacements.
--control leaves out --hidden-bind.
"""
import time

from kit.bridges import save
from kit.followers import Run, padded_chain, spans, untold
from kit.harness import CONTROL, DIR, init, ready, relay, settings, until, verdict
from kit.neighbours import RELAYS, cut, heal

init()
for i in range(2):
    settings(i).write_text("retain_blocks = 100\n" + settings(i).read_text())
    relay(i)
assert ready(20)
flags = ["--state", DIR / "state", "--key", DIR / "net/pool.key", "--bind", "127.0.2.1"]
flags += [] if CONTROL else ["--hidden-bind", "127.0.3.1"]
old = padded_chain(10, 10)
runs = [Run(*flags)]
assert until(lambda: runs[0].state() == "fresh", 10)
assert save(old).returncode == 0 and until(lambda: runs[0].at(old[-1]), 10)
time.sleep(3)
cut("127.0.2.1", RELAYS)
cut("127.0.3.1", RELAYS)
new = padded_chain(400, 10, old[7], tag=1)
assert save(new).returncode == 0
time.sleep(3)
heal()
assert until(lambda: runs[0].at(new[-1]), 30)
time.sleep(10)
gaps = [(line["from_height"], line["to_height"]) for line in runs[0].of("gap")]
verdict(
    not untold(runs, new), f"gaps {gaps}; neither told nor delivered: {spans(untold(runs, new))}"
)
