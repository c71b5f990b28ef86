#!/usr/bin/python3
"""An instant template is filled from the node's mempool. The node has 24,000 transactions and no
`getprioritisedtransactions`, and comes to take 1 ms for each `getmempoolentry`. It keeps getting
transactions that pay more than all others. None may be missing from a template after 5 s.

With --control the node has `getprioritisedtransactions`.
"""
import time

from kit import chain
from kit.bridges import call, save, start_bridge
from kit.free_coins import Coin, Tx
from kit.harness import CONTROL, init, ready, relay, sha2, until, verdict
from kit.lending import MempoolRpc, txids
from kit.mempool_node import metric
from kit.pools import template

COUNT, ENTRY_S, WAIT_S = 24_000, 0.001, 5


class Node(MempoolRpc):
    lists_deltas, is_slow, entries = CONTROL, False, 0

    def answer(self, method, params):
        if method == "getmempoolentry" and self.is_slow:
            self.entries += 1
            if self.entries % 20 == 0:
                time.sleep(20 * ENTRY_S)
        return super().answer(method, params)


node, blocks = Node(9100, COUNT), chain.empty_chain(2)
init()
relay(0)
relay(1)
assert ready() and save(blocks[:1]).returncode == 0
start_bridge(*node.flags, "--rpc", 8404, "--metrics", 8406, "--instant-templates")
assert until(lambda: metric("127.0.0.1:8406", "template_candidates") == COUNT, 60)
assert template(8404)["previousblockhash"] == blocks[0].hash
node.is_slow, began, delays = True, time.monotonic(), []
while time.monotonic() < began + 40 and max(delays, default=0) < WAIT_S:
    rich = Tx([Coin(sha2(b"new %d" % len(delays)), 0, 10**6)], 500_000)
    node.mempool[rich.id], came = rich, time.monotonic()
    until(lambda: metric("127.0.0.1:8406", "template_candidates") == len(node.mempool), WAIT_S)
    delays.append(time.monotonic() - came)
node.may_validate.clear()
assert save(blocks[1:]).returncode == 0
assert until(lambda: call(8404, "getbestblockhash") == blocks[1].hash, 5)
listed, took = txids(template(8404)), time.monotonic() - began
verdict(
    rich.id in listed,
    f"after {took:.0f} s, the best transaction is in the template: {rich.id in listed}. The longest"
    f" delay was {max(delays):.1f} s, at {node.entries / took:.0f} entries a second",
)
