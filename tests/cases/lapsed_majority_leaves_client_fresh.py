#!/usr/bin/python3
"""P8: not `fresh` within 6 s of every relay in reach lacking a block that most of its peers hold.

Of four relays, 0 and 1 get only heartbeats from 2 and 3, which are 20 blocks ahead. Their tip is
dated 10 minutes ahead, as a miner's may be. The client reaches only 0 and 1, which then take 8
blocks of their own. --control: 4 blocks. --two: one relay on each side. --dated: the tip has a true
date.
"""
# Variant: --two --dated
import re
import sys
import time

from kit import chain
from kit.harness import CONTROL, ROSTER, ready, relay, sh, start, state, until, verdict
from kit.operators import height, network, save, send

COUNT = 2 if "--two" in sys.argv else 4
HERE, THERE = range(COUNT // 2), range(COUNT // 2, COUNT)
network(COUNT)
for i in range(COUNT):
    relay(i)
assert ready(20, COUNT)
save(base := chain.empty_chain(12))
assert until(lambda: all(height(i) == 12 for i in range(COUNT)), 5)
mesh = re.findall(r'mesh_addresses = \["[\d.]+:(\d+)', ROSTER.read_text())
public = re.findall(r'(?m)^addresses = \["[\d.]+:(\d+)', ROSTER.read_text())
sh("nft 'add table inet c; add chain inet c in { type filter hook input priority 0; }'")
for i in HERE:
    for j in THERE:
        for a, b in (i, j), (j, i):
            ports = f"udp sport {mesh[a]} udp dport {mesh[b]}"
            sh(f"nft add rule inet c in {ports} @th,72,8 != 0x40 drop")
for source, away in ("127.0.0.2", THERE), ("127.0.0.3", HERE):
    for j in away:
        sh(f"nft add rule inet c in ip saddr {source} th dport {public[j]} drop")
start(
    "node", "tessera-client", "follow", "--roster", ROSTER, "--relays-only", "--bind", "127.0.0.2"
)
assert until(lambda: state("node") == "fresh", 10)


def child(parent, tag, ahead=0):
    return chain.restamp(chain.mine(parent, tag=tag), int(time.time()) + ahead, 0x207FFFFF)


theirs = chain.empty_chain(19, base[-1], tag=1)
theirs.append(child(theirs[-1], 1, 0 if "--dated" in sys.argv else 600))
send(theirs, "--bind", "127.0.0.3", timeout=4)
assert height(COUNT - 1) == 32 and height(0) == 12
assert until(lambda: state("node") == "stale", 10)
tip = base[-1]
for _ in range(4 if CONTROL else 8):
    time.sleep(1.1)
    send([tip := child(tip, 2)], "--bind", "127.0.0.2", timeout=2)
assert height(0) == tip.height
time.sleep(8)
verdict(
    state("node") != "fresh",
    f"the client is {state('node')}; heights {[height(i) for i in range(COUNT)]}",
)
