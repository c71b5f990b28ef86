#!/usr/bin/python3
"""`report` counts each block for which a running relay was late.

Relay 2 of three is cut off for 20 s and 300 blocks, and then catches up. --control: 90 blocks.
"""
import re
import shutil
import time

from kit import chain
from kit.harness import CONTROL, DIR, ROSTER, ready, relay, sh, verdict
from kit.operators import command, cut_link, edit, height, network, save, soon

COUNT = 90 if CONTROL else 300
network(3)
for i in range(3):
    relay(i)
assert ready(20, 3)
first, *missed = chain.empty_chain(COUNT + 1)
save([first])
assert soon(lambda: height(2) == 1, 5)
cut_link(0, 2)
cut_link(1, 2)
edit(shutil.copy(ROSTER, DIR / "two"), "remove", "--relay", 2)
# The other two can be late only for blocks that took as long to save.
most = COUNT
for batch in (missed[i : i + 30] for i in range(0, COUNT, 30)):
    began = time.monotonic()
    save(batch, roster=DIR / "two", timeout=30)
    most += 2 * len(batch) * (time.monotonic() - began >= 2)
time.sleep(20)
sh("nft flush ruleset")
assert soon(lambda: height(2) == COUNT + 1, 30) and ready(20, 3)
time.sleep(15)
late = [int(re.search(r"P1: .* (\d+)", command(i, "report").stdout)[1]) for i in range(3)]
verdict(
    all(COUNT <= each <= most for each in late[:2]),
    f"{COUNT} deliveries were late; the relays report {late}",
)
