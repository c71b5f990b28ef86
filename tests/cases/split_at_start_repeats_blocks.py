#!/usr/bin/python3
"""One run of `follow` prints each block once.

Relay 0 is cut off from the other two, whose chain then grows far ahead. A new client reaches relay
0 first, and the others a moment later. --control lets it reach only the others at first.
"""
import re
from collections import Counter

from kit import chain
from kit.followers import Run, spans, untold
from kit.harness import CONTROL, ROSTER, init, ready, relay, sh, until, verdict
from kit.meters import submit_all
from kit.operators import height, send

init(3)
for i in range(3):
    relay(i)
assert ready(relays=3)
ports = re.findall(r'(?m)^addresses = \["127.0.0.1:(\d+)', ROSTER.read_text())
mesh = re.search(r'mesh_addresses = \["127.0.0.1:(\d+)', ROSTER.read_text())[1]
common = chain.empty_chain(10)
submit_all(common)
assert until(lambda: height(0) == 10, 10)
sh(
    "nft 'add table inet t; add chain inet t mesh { type filter hook input priority 0; };"
    f" add rule inet t mesh udp sport {mesh} drop; add rule inet t mesh udp dport {mesh} drop;"
    " add chain inet t client { type filter hook input priority 0; }; add rule inet t client"
    f" ip saddr 127.0.0.9 udp dport {{ {', '.join(ports[:1] if CONTROL else ports[1:])} }} drop'"
)
short, long = chain.empty_chain(4, common[-1], 1), chain.empty_chain(1500, common[-1])
send(short, "--relay", 0, timeout=2)
assert until(lambda: height(0) == 14, 10)
submit_all(long, "--relay", 1)

run = Run("--bind", "127.0.0.9", "--history", 2880)
assert until(lambda: run.of("tip"), 10)
sh("nft flush chain inet t client")
assert until(lambda: run.at(long[-1]) and not untold([run], common + short + long), 30)


def repeated():
    counts = Counter((line["height"], line["hash"]) for line in run.of("block"))
    return [height for (height, _), count in counts.items() if count > 1]


verdict(not until(repeated, 2), f"printed twice: {spans(repeated())}")
