#!/usr/bin/python3
"""Nothing below a stream's first height is told. An ordered stream tells a gap, at which
examples/deposits.py ends. It is begun anew with --from 391. Then a relay that has the old blocks
turns up. No line may name a height below 391, and no block of the best chain may be disconnected.

--control: that relay does not turn up.
"""
import signal
import time

from kit.followers import padded_chain
from kit.harness import CONTROL, ROSTER, until, verdict
from kit.keepers import one_keeps_all, roster_without
from kit.operators import save
from kit.ordered import ordered, stream

FROM = 391
_, made = one_keeps_all()
roster = roster_without(0)
first = ordered("--from", 1, roster=roster)
assert until(lambda: first.at(made[-1]) and first.of("gap"), 30)
first.end()
client = ordered("--from", FROM, roster=roster)
assert until(lambda: client.at(made[-1]) and stream(client), 30)
assert stream(client)[0]["height"] == FROM and stream(client)[0]["first"]
if not CONTROL:
    roster.write_text(ROSTER.read_text())
    client.process.send_signal(signal.SIGHUP)
until(lambda: client.of("disconnect"), 12)
save(made := padded_chain(1, 100, made[-1]))
assert until(lambda: client.at(made[-1]), 30)
time.sleep(1)
lowest = min(line.get("height", line.get("from_height")) for line in stream(client))
verdict(
    lowest == FROM and not client.of("disconnect"),
    f"with --from {FROM}: {len(client.of('disconnect'))} blocks were disconnected, and the lowest"
    f" line is of height {lowest}",
)
