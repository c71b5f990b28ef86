#!/usr/bin/python3
"""`report` says where the node got each tip.

The first of two real bcoins has every block from elsewhere, 0.5 s before any relay. The spare has
no other source than the bridge. The first might have had it from the spare, so the bridge cannot
tell. --control: there is no spare.
"""
import time

from kit.bridges import give, node, node_rpc, save
from kit.chain import empty_chain
from kit.harness import CONTROL, DIR, bridge, verdict
from kit.pools import report

node(9000), CONTROL or node(9001)
bridge("--state", DIR / "state", *node_rpc(9000), *node_rpc(9001) * (not CONTROL))
for block in empty_chain(6):
    give(9000, [block])
    time.sleep(0.5)
    assert save([block]).returncode == 0
    time.sleep(2)
time.sleep(5)
sums = {
    key: report()[key] for key in ("blocks", "bridge_first", "other_peer_first", "unknown_first")
}
verdict(list(sums.values()) == ([6, 0, 6, 0] if CONTROL else [6, 0, 0, 6]), sums)
