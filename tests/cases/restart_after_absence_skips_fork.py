#!/usr/bin/python3
"""`follow --state` is away while its last 3 blocks are replaced and 1,500 more come. It is killed
just after it prints the first new

tip. The next start must still bring the 3 blocks that replaced its own, or report a `gap` (K6,
K9).

--deep: 150 blocks are replaced, the relays are 100 ms away, and it is stopped by SIGTERM.

--control: it is killed 2.5 s after that line.
"""
# Variant: --deep
import signal
import sys
import time

from kit import chain, wire
from kit.followers import Run, spans, untold
from kit.harness import CONTROL, DIR, init, ready, relay, until, verdict
from kit.meters import submit_all

DEEP = "--deep" in sys.argv
init()
relay(0)
relay(1)
assert ready()
old = chain.empty_chain(200)
submit_all(old)
flags = "--state", DIR / "state", "--blocks", DIR / "blocks"
first = Run(*flags)
assert until(lambda: first.at(old[-1]), 10)
time.sleep(1.5)
first.end()
new = chain.empty_chain(1503, old[-151 if DEEP else -4], tag=1)
submit_all(new)
time.sleep(2)


def is_new_tip(line):
    return line["event"] == "tip" and line["height"] > 200


fronts = {i: ("127.0.0.9", 9000 + i) for i in range(2 * DEEP)}
for i, front in fronts.items():
    wire.forward(front, wire.relay_address(i), 0.05)
stops = []


def stop(r, line):
    return (
        is_new_tip(line)
        and not CONTROL
        and not stops
        and stops.append(r.process.send_signal(signal.SIGTERM if DEEP else signal.SIGKILL))
    )


second = Run(*flags, on_line=stop, roster=wire.roster_with("far.toml", fronts))
assert until(lambda: any(map(is_new_tip, second.lines)), 10)
time.sleep(2.5)
second.end(signal.SIGKILL)
third = Run(*flags)
assert until(lambda: third.at(new[-1]), 30)
runs = [first, second, third]
until(lambda: not untold(runs, new), 15)
third.end()
missed = untold(runs, new)
no_file = [b.height for b in new if not (DIR / f"blocks/{b.hash}.raw").exists()]
verdict(
    not missed,
    (
        f"the last run is {third.state()} at {third.of('tip')[-1]['height']}; blocks of the best"
        f" chain with no line and no gap: {spans(missed)}; with no file: {spans(no_file)}"
    ),
)
