#!/usr/bin/python3
"""A relay whose port is strained by every block shows `crowded` to a scrape between blocks. 24
nodes, two ports of 20 Mbit/s, 900 kB every 20 s. --control: scrape in the 8 s after the block, not
at 15 s.
"""
import re
import time

from kit.followers import Run, padded_chain
from kit.harness import CONTROL, init, ready, relay, settings, until, verdict
from kit.meters import submit_all
from kit.sessions import metric

init()
for i in range(2):
    settings(i).write_text(
        "uplink_mbit = 20\n" + re.sub(r"(?m)^uplink_mbit.*\n", "", settings(i).read_text())
    )
    relay(i)
assert ready()
made = padded_chain(1, 10)
submit_all(made)
runs = [Run("--relays-only", "--bind", f"127.1.{i}.1") for i in range(24)]
assert until(lambda: all(r.at(made[0]) for r in runs), 30)
rows = []
for block in padded_chain(2, 900_000, made[0]):
    submit_all([block])
    began, row = time.monotonic(), ""
    for s in range(20):
        time.sleep(max(0, began + s - time.monotonic()))
        row += max(metric(i, "crowded")[0].split()[-1] for i in range(2))
    rows.append(row)
verdict(
    all("1" in (row[:8] if CONTROL else row[15]) for row in rows), f"crowded, each second: {rows}"
)
