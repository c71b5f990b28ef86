#!/usr/bin/python3
"""A node announces its own user's payment again and again until one peer asks for it. The bridge
passes on none, so it must not ask as a peer. It gets the transaction by --node-rpc.

The bridge is the node's only peer. --listed: the node still lists a peer that a hijack has cut off.
--no-rpc: the bridge has no --node-rpc. --ask: and the operator has told it to ask.
"""
# Variant: --listed
# Variant: --no-rpc
# Variant: --no-rpc --ask
import sys

from kit import chain
from kit.harness import bridge, until, verdict
from kit.mempool_node import STRANGERS, MempoolNode, metric

RPC, ASK = "--no-rpc" not in sys.argv, "--ask" in sys.argv
node = MempoolNode(9000, STRANGERS * ("--listed" in sys.argv))
bridge("--metrics", 8406, *node.flags * RPC, *["--ask-for-transactions"] * ASK)
link = node.connect()
assert until(lambda: node.links, 10)
payment = chain.spend([(bytes(32), 0, 2000)], [1000])
node.broadcast([payment])
node.send(link, "ping", bytes(8))
assert until(lambda: ("pong", bytes(8)) in node.heard, 10)
has = until(lambda: metric("127.0.0.1:8406", "mempool_transactions") == 1, 10 if RPC or ASK else 2)
again = payment.txid in node.unbroadcast
verdict(
    has == (RPC or ASK) and again != ASK,
    f"the bridge has the payment: {has}; its node will announce it again: {again}",
)
