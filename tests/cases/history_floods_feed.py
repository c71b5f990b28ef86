#!/usr/bin/python3
"""Newcomers and old blocks must not take a front from its earlier nodes (P7, P8). The ports have
1,000 Mbit/s, and the feed's private link 100. Four nodes that reach only the front must stay fresh
and get each block in 5 s, while 24 new nodes fetch the history there. With --control the new nodes
fetch no history.
"""
import time

from kit import chain
from kit.fronts import Node, Site, settled_nodes, stale, time_to_all
from kit.harness import CONTROL, output, sh, verdict
from kit.operators import save
from kit.stores import padded

site = Site(2, mbit=1000)
site.use_private_link()
site.edit(site.roster, "move", "--relay", 0, "--address", *site.listen(1))
for _ in range(16):
    made = chain.run_of(5, site.tip, lambda parent: padded(parent, 1_500_000))
    save(made)
    site.tip = made[-1]
nodes = settled_nodes(site, 4)
sh("tc qdisc add dev p1 root tbf rate 100mbit burst 256kb latency 20ms")
before = output("front-1").count("no feed")
for number in range(24):
    Node(site, 100 + number, "--history", 0 if CONTROL else 80)
waits = []
for _ in range(4):
    time.sleep(5)
    began = site.mine(1_500_000)
    waits.append(time_to_all(nodes, site.tip, began))
verdict(
    max(waits) < 5 and stale(nodes) == 0,
    f"{stale(nodes)} of {len(nodes)} earlier nodes were stale, a block took up to {max(waits):.1f}"
    f" s, and the front said {output('front-1').count('no feed') - before} times `no feed`",
)
