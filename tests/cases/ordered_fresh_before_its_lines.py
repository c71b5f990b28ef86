#!/usr/bin/python3
"""With --ordered, `fresh` never comes before the lines that make it true. A follower with --blocks
starts for the first time on a line of 40 Mbit/s, so its stream begins at the tip less the default
history. A block is mined once it is `fresh`. --control names the same start by --from.
"""
import time

from kit.bridges import save
from kit.followers import host_on_line, padded, padded_chain, relays_for_other_hosts
from kit.harness import CONTROL, until, verdict
from kit.ordered import ordered

relays_for_other_hosts()
blocks = padded_chain(60, 500_000)
assert save(blocks).returncode == 0
run = ordered(*(["--from", 1] if CONTROL else []), before=host_on_line(0, 40))
assert until(lambda: run.state() == "fresh", 80)
new = padded(blocks[-1], 10)
assert save([new]).returncode == 0
mined = time.monotonic()
assert until(lambda: new.hash in [line["hash"] for line in run.of("connect")], 80)
late = time.monotonic() - mined
fresh = next(i for i, line in enumerate(run.lines) if line.get("state") == "fresh")
top = max([0] + [line["height"] for line in run.lines[:fresh] if line["event"] == "connect"])
verdict(
    top == blocks[-1].height,
    f"at `fresh` the stream was at {top} of {blocks[-1].height}. The next block was connected"
    f" after {late:.1f} s, and the states were {[line['state'] for line in run.of('status')]}",
)
