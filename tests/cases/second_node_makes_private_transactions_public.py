#!/usr/bin/python3
"""By default only public transactions go ahead to the relays. Two pools each have two bcoins, which
are both a `--node-rpc` of their bridge, and have no peer but it and each other, at public
addresses. Both pools get the same 20 private transactions. None may reach a relay or a plain
client's node.

--control: the nodes' addresses are private.
"""
import time

from kit import chain
from kit.bridges import call, give, node, node_rpc, relay_status, save, start_bridge
from kit.harness import CONTROL, DIR, init, ready, relay, sh, until, verdict
from kit.mempool_node import metric

COUNT, FEE, ADDRESS = 20, 5000, "192.168.7.9" if CONTROL else "198.51.100.9"
sh(f"ip addr add {ADDRESS}/32 dev lo")
init(pools=2)
relay(0)
relay(1)
blocks = chain.empty_chain(440)
reward = blocks[0].coinbase.coin(0)
split = chain.spend([reward], [reward[2] // (COUNT + 101)] * (COUNT + 100))
blocks.append(chain.mine(blocks[-1], [split]))
assert ready() and save(blocks).returncode == 0

for i, key in enumerate(["pool.key", "pool-1.key"]):
    flags = "--key", DIR / "net" / key, "--listen", 8500 + i, "--metrics", 8600 + i
    flags += (*node_rpc(9100 + i), "--node-rpc", f"http://127.0.0.1:{9110 + i}")
    start_bridge(*flags, label=f"pool-{i}")
    node(9110 + i, 8500 + i, options={"listen": True, "host": ADDRESS, "port": 18000 + i})
    node(9100 + i, 8500 + i, options={"only": [f"127.0.0.1:{8500 + i}", f"{ADDRESS}:{18000 + i}"]})
start_bridge(*node_rpc(9102), label="plain")
node(9102, 8403)
for port in 9100, 9101, 9110, 9111, 9102:
    give(port, blocks)
    assert until(lambda: call(port, "getbestblockhash") == blocks[-1].hash, 30)
for port in 9100, 9101, 9110, 9111:
    assert until(lambda: sum(bool(p["subver"]) for p in call(port, "getpeerinfo")) == 2, 30)
time.sleep(2)

secrets = [chain.spend([split.coin(i)], [split.values[i] - FEE]) for i in range(COUNT)]
for port in 9100, 9101:
    for tx in secrets:
        call(port, "sendrawtransaction", tx.raw.hex())
for i in range(2):
    assert until(lambda: metric(f"127.0.0.1:{8600 + i}", "mempool_transactions") == COUNT, 20)
until(lambda: len(call(9102, "getrawmempool")) == COUNT, 8)
held, spread = relay_status(0)["mempool_transactions"], len(call(9102, "getrawmempool"))
verdict(held == spread == 0, f"of {COUNT}, a relay holds {held}, and a plain node {spread}")
