#!/usr/bin/python3
"""Nodes at a relay's own machine must get a block within 5 s (P2), whatever its further fronts do.
The port has 100 Mbit/s, and five fronts are fed over a fast private link, which is cut for 3 s
after eight blocks of 3.9 MB. A block of 300 kB comes once all fronts are back. --control has no
cut.
"""
import time

from kit.fronts import Site, settled_nodes, stale, time_to_all
from kit.harness import CONTROL, until, verdict

FRONTS, SIZE = 5, 3_900_000
further = range(1, FRONTS + 1)
site = Site(FRONTS + 1, mbit=100)
site.use_private_link()
site.edit(site.roster, "move", "--relay", 0, "--address", *site.listen(0))
nodes = settled_nodes(site, 2)
for _ in range(8):
    began = site.mine(SIZE)
    assert time_to_all(nodes, site.tip, began) < 5
    time.sleep(0.5)
if not CONTROL:
    for i in further:
        site.cut_feed(i)
    time.sleep(3)
    for i in further:
        site.on(i, "nft flush ruleset")
assert until(lambda: all(map(site.is_ready, further)), 10)
began = site.mine(300_000)
took = time_to_all(nodes, site.tip, began)
verdict(took < 5, f"the block took {took:.1f} s, and {stale(nodes)} nodes were stale")
