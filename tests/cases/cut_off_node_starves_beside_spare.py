#!/usr/bin/python3
"""A node that is cut off gets the forecast's transactions from its bridge. A pool has two bcoins,
and the first, which makes its templates, has only the bridge as a peer. The spare hears of 40
transactions when two other pools do. Within 25 s the pool's template must have 80% of them.

With PEER_ONLY=1 the first is no --node-rpc. With --control the spare is cut off too, and hears of
none.
"""
# Variant: PEER_ONLY=1
import os
import time

from kit import chain
from kit.bridges import call, give, node, node_rpc, save, start_bridge
from kit.harness import CONTROL, DIR, init, output, ready, relay, until, verdict
from kit.mempool_node import STRANGERS, MempoolNode, metric
from kit.pools import template

COUNT, FIRST, SPARE = 40, 9100, 9102
PEER_ONLY = "PEER_ONLY" in os.environ
init(pools=3)
relay(0)
relay(1)
blocks = chain.empty_chain(440)
reward = blocks[0].coinbase.coin(0)
split = chain.spend([reward], [reward[2] // 401] * 400)
blocks.append(chain.mine(blocks[-1], [split]))
assert ready() and save(blocks).returncode == 0

others = [MempoolNode(9200 + i, STRANGERS) for i in range(2)]
for i, other in enumerate(others):
    flags = "--key", DIR / f"net/pool-{i + 1}.key", "--listen", 8500 + i
    start_bridge(*flags, *other.flags, label=f"other-{i}")
    other.connect(8500 + i)
for port in FIRST, SPARE:
    node(port, 8403)
    give(port, blocks)
flags = "--key", DIR / "net/pool.key", "--rpc", 8404, "--metrics", 8406
start_bridge(*flags, *node_rpc(FIRST) * (not PEER_ONLY), *node_rpc(SPARE))
assert until(lambda: output("bridge").count("is connected") == 2, 30)
time.sleep(1)

txs = [chain.spend([split.coin(i)], [split.values[i] - 5000]) for i in range(COUNT)]
for tx in [] if CONTROL else txs:
    call(SPARE, "sendrawtransaction", tx.raw.hex())
assert CONTROL or until(lambda: metric("127.0.0.1:8406", "bridge_transactions_total") == COUNT, 10)
for other in others:
    other.broadcast(txs)


def in_template():
    return len(template(FIRST if PEER_ONLY else 8404)["transactions"])


until(lambda: len(call(FIRST, "getrawmempool")) == COUNT, 25)
blocks.append(chain.mine(blocks[-1]))  # bcoin renews its template at a block.
assert save(blocks[-1:]).returncode == 0
until(lambda: in_template() == COUNT, 5)
verdict(
    in_template() >= 0.8 * COUNT,
    f"of {COUNT}, the first node has {len(call(FIRST, 'getrawmempool'))}, the spare"
    f" {len(call(SPARE, 'getrawmempool'))}, and the pool's template {in_template()}",
)
