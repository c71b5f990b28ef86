#!/usr/bin/python3
"""A node whose only peer is the bridge cannot have a block "first from another peer".

It takes a block by --node-rpc, announces it, and answers the call 2 s later, as a busy node does.
With --restart a new bridge meets a node that has the tip from the last. With --control the node
answers at once.
"""
# Variant: --restart
import re
import sys
import time

from kit.bridges import save, start_bridge, stop
from kit.chain import empty_chain
from kit.harness import CONTROL, DIR, init, ready, relay, run, until, verdict
from kit.mock_node import MockNode
from kit.peer_node import PeerNode

RESTART = "--restart" in sys.argv


class BusyNode(MockNode):
    def answer(self, method, params):
        if method == "submitblock":
            peer.take(bytes.fromhex(params[0]))
            time.sleep(0 if CONTROL or RESTART else 2)
        return super().answer(method, params)


init()
relay(0)
relay(1)
assert ready()
node, peer = BusyNode(None), PeerNode(follows=False)
first = start_bridge("--state", DIR / "state", "--node-rpc", node.url)
peer.connect()
assert until(lambda: peer.links, 10)
assert save(empty_chain(1)).returncode == 0 and until(lambda: len(node.chain) == 2, 10)
if RESTART:
    stop(first)
    (DIR / "state").rename(DIR / "old")
    start_bridge("--state", DIR / "state")
    peer.connect()
time.sleep(3)
said = run("tessera-client", "status", "--state", DIR / "state").stdout
lines = re.findall(r".*first from.*", said)
verdict(lines[-1].endswith(": 0"), lines)
