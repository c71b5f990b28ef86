#!/usr/bin/python3
"""K19: `--node-rpc` gives the node each block, and fetches missing parents within 100 blocks of the
tip.

bcoin is 50 blocks behind, and the bridge has a 20 Mbit/s line. Control: it is 15 behind, within
bcoin's 20 orphans.
"""
import time

from kit import bridges
from kit.bridges import call, credentials, node, tail
from kit.followers import host_on_line, padded_chain, relays_for_other_hosts
from kit.harness import CONTROL, ROSTER, start, until, verdict
from kit.meters import submit_all

relays_for_other_hosts()
there = host_on_line(0, 20, "3kb")
made = padded_chain(15 if CONTROL else 50, 300_000)
submit_all(made)
bridges.NODE_JS = bridges.NODE_JS.replace("httpHost: '127.0.0.1'", "httpHost: '0.0.0.0'")
node(9000)
start(
    "bridge",
    "tessera-client",
    "bridge",
    "--roster",
    ROSTER,
    "--node-rpc",
    "http://10.9.0.1:9000",
    "--node-rpc-credentials",
    credentials(),
    before=there,
)
good = until(lambda: call(9000, "getblockcount") == len(made) or time.sleep(0.5), 45)
print(tail("bridge", 6))
verdict(
    good,
    (
        f"after {'at most ' * bool(good)}45 s the node is at height"
        f" {call(9000, 'getblockcount')} of {len(made)}"
    ),
)
