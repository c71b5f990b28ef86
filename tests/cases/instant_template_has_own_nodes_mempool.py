#!/usr/bin/python3
"""An instant template is filled from the node that takes the caller's password, and from no other.
It lacks a transaction that the operator has since made worthless. `report` counts its fees, and
what the pool loses by keeping it. The nodes answer as Bitcoin Core does.
"""
import time

from kit.bridges import call, save
from kit.chain import COIN, empty_chain, spend
from kit.harness import DIR, bridge, until, verdict
from kit.mempool_node import metric
from kit.pools import FEE, TERMS, MiningNode, report


class Node(MiningNode):
    def __init__(self, port):
        super().__init__(port, password := f"pool:{port}")
        self.txs = [spend([(bytes([i]) * 32, port, 2 * FEE)], [FEE]) for i in range(4)]
        self.mempool = {tx.txid[::-1].hex(): tx for tx in self.txs}
        self.worthless, self.password = set(), password
        (DIR / f"{port}").write_text(password)
        self.flags += "--node-rpc-credentials", DIR / f"{port}"

    def answer(self, method, params):
        if method == "getrawmempool":
            return list(self.mempool), None
        if method == "getmempoolentry":
            worth = -1 if params[0] in self.worthless else FEE / COIN
            return {"vsize": 110, "fees": {"base": FEE / COIN, "modified": worth}}, None
        if method == "getrawtransaction":
            return self.mempool[params[0]].raw.hex(), None
        return super().answer(method, params)

    def job(self):
        return call(8404, "getblocktemplate", TERMS, password=self.password)


def await_candidates(count):
    assert until(lambda: metric("127.0.0.1:8406", "template_candidates") == count, 20)


nodes, [block] = [Node(9000), Node(9001)], empty_chain(1)
flags = "--instant-templates", "--metrics", 8406, "--state", DIR / "state"
bridge(*nodes[0].flags, *nodes[1].flags, *flags)
await_candidates(4)
# A rival's block is rebuilt from them too.
assert until(lambda: metric("127.0.0.1:8406", "mempool_transactions") == 8, 10)
for node in nodes:
    node.worthless.add(next(iter(node.mempool)))
    assert node.job()["height"] == 1
    node.may_validate.clear()
await_candidates(3)
assert save([block]).returncode == 0
for node in nodes:
    assert until(lambda: node.job()["height"] == 2, 4)
    got = {tx["txid"] for tx in node.job()["transactions"]}
    if got != set(node.mempool) - node.worthless:
        verdict(False, f"the caller of {node.port} got {got}")
for node in nodes:
    node.may_validate.set()
assert until(lambda: report()["instant_templates"]["fees_percent"], 10)
time.sleep(0.2)
nodes[0].job()
assert until(lambda: report()["instant_templates"]["revenue_gained_percent"], 10)
sums = report()["instant_templates"]
verdict(
    sums["fees_percent"] == 75 and 0 < sums["revenue_gained_percent"] < sums["work_saved_percent"],
    f"the report says {sums}",
)
