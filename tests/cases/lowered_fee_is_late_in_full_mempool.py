#!/usr/bin/python3
"""`prioritisetransaction` takes effect in instant templates within 30 s. A node has 24,000 small
transactions, which are under three blocks' worth. Its operator keeps 100 of the best out, by making
them worth less than nothing. After 35 s the instant template on a rival's block must have none.

With LISTS=1 it has `getprioritisedtransactions`. With --control it has 2,000 transactions.
"""
# Variant: LISTS=1
import os
import time

from kit import chain
from kit.bridges import call, save, start_bridge
from kit.harness import CONTROL, DIR, init, ready, relay, until, verdict
from kit.lending import MempoolRpc, txids
from kit.mempool_node import metric
from kit.pools import template

COUNT, WAIT_S = 2000 if CONTROL else 24_000, 35
node, blocks = MempoolRpc(9100, COUNT), chain.empty_chain(2)
node.lists_deltas = "LISTS" in os.environ
init()
relay(0)
relay(1)
assert ready() and save(blocks[:1]).returncode == 0
flags = "--key", DIR / "net/pool.key", "--rpc", 8404, "--metrics", 8406
start_bridge(*flags, *node.flags, "--instant-templates")
assert until(lambda: metric("127.0.0.1:8406", "template_candidates") == COUNT, 60)
assert template(8404)["previousblockhash"] == blocks[0].hash
banned = set(list(node.mempool)[:2000:20])
for txid in banned:
    assert call(8404, "prioritisetransaction", txid, 0, -(10**8)) is True
time.sleep(WAIT_S)
node.may_validate.clear()
assert save(blocks[1:]).returncode == 0
assert until(lambda: call(8404, "getbestblockhash") == blocks[1].hash, 5)
listed = set(txids(template(8404)))
assert len(listed) > 1000
verdict(not listed & banned, f"after {WAIT_S} s it still has {len(listed & banned)} of the 100")
