#!/usr/bin/python3
"""A bridge that has lost its miners' node signs nothing new. The node of a pool with 60% is the
bridge's only --node-rpc, and the way to it is cut. Another node, say a wallet's, is a mere peer of
that bridge. A deposit gets six blocks, and the miners' node returns with a branch that undoes them.

--control: the bridge has no other peer.
"""
import time

from kit import bridges, chain
from kit.deposits import Exchange, Pool, are_fresh, double_spend, listed, start_relays
from kit.harness import CONTROL, sh, until, verdict
from kit.operators import save
from kit.peer_node import PeerNode

RPC = 48332
listed(3, large=60, small=40)
start_relays(3)
save(old := chain.empty_chain(100))
bridges.node(RPC)
bridges.give(RPC, old)
large = Pool("large", "--bind", "127.1.0.1", *bridges.node_rpc(RPC))
small = Pool("small", "--bind", "127.2.0.1")
assert are_fresh(large, small)
if not CONTROL:
    PeerNode().connect(large.port + 1)
exchange = Exchange(101)
assert exchange.shows(20, safe_height=100, hold=None), exchange.risks()

sh(
    "nft 'add table ip way; add chain ip way in { type filter hook input priority 0; };"
    f" add rule ip way in tcp dport {RPC} drop'"
)
time.sleep(5)
deposit, paying, rival = double_spend(old[0].coinbase, old[-1])
small.mine(*paying)
credited = until(lambda: exchange.has_credited(deposit), 12)
sh("nft delete table ip way")
save(rival)
assert exchange.has_tip(rival[-1], 30)
time.sleep(1)
verdict(not credited, (exchange.last_words(), exchange.risks()))
