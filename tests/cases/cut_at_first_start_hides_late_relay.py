#!/usr/bin/python3
"""A relay that is cut off as soon as it first advertises, before its peers' first news, takes none
of the blocks that it then misses for the chain's past. So `report` counts each as late.

--control: the cut comes 3 s later.
"""
import re
import shutil
import time

from kit import chain
from kit.harness import CONTROL, DIR, ROSTER, ready, relay, sh, until, verdict
from kit.operators import command, cut_link, edit, height, network, save, soon

COUNT = 600


def late():
    return int(re.search(r"P1: .* ([\d,]+)", command(0, "report").stdout)[1].replace(",", ""))


network(3)
blocks = chain.empty_chain(COUNT)
edit(shutil.copy(ROSTER, DIR / "two"), "remove", "--relay", 2)
cut_link(0, 2)
cut_link(1, 2)
sh("nft 'add table inet cut { flags dormant; }'")
for i in range(3):
    relay(i)
assert until(
    lambda: all(f"hears relay {i}" in (DIR / "relay-2.log").read_text() for i in (0, 1)), 20
)
assert until(lambda: "advertising" in (DIR / "relay-2.log").read_text(), 20)
time.sleep(3 if CONTROL else 0)
sh("nft add table inet cut")  # This wakes both cuts at once.
assert ready(20, 2)
for at in range(0, COUNT, 30):
    save(blocks[at : at + 30], roster=DIR / "two", timeout=30)
time.sleep(3)
sh("nft flush ruleset")
assert soon(lambda: height(2) == COUNT, 30)
verdict(
    soon(lambda: late() >= COUNT, 20), f"{COUNT} deliveries were late; relay 0 reports {late()}"
)
