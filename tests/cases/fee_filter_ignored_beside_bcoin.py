#!/usr/bin/python3
"""A transaction that no stranger would take from a pool's node is private, and stays in. Two pools'
bcoins each have one stranger, whose fee filter is 10 a byte, and both get the same 20 transactions
that pay about 2. None may reach a relay, or the node of a plain client.

With --control the strangers take only blocks instead.
"""
import socket
import struct
import time
import tomllib

from kit import chain
from kit.bridges import call, give, node, node_rpc, relay_status, save, start_bridge
from kit.harness import CONTROL, DIR, init, output, ready, relay, settings, sh, until, verdict
from kit.mempool_node import metric
from kit.peer_node import PeerNode, items
from kit.pools import thread

COUNT, FILTER, FEE, ADDRESS = 20, 10_000, 220, "198.51.100.9"


class Stranger(PeerNode):
    def __init__(self, port):
        super().__init__(follows=False)
        server = socket.create_server((ADDRESS, port))
        thread(lambda: self.greet(server.accept()[0]))

    def send(self, link, command, payload=b""):
        if command == "version":
            payload = payload[:80] + b"\7/other/" + struct.pack("<i?", 0, not CONTROL)
        super().send(link, command, payload)

    def handle(self, link, command, payload):
        if command == "verack":
            self.send(link, "feefilter", struct.pack("<q", FILTER))
        if command in ("version", "verack", "ping"):
            super().handle(link, command, payload)

    def told_of(self):
        lists = [payload for command, payload in self.heard if command == "inv"]
        return {item[4:] for each in lists for item in items(each, 36) if item[0] == 1}


sh(f"ip addr add {ADDRESS}/32 dev lo")
init(pools=2)
relay(0)
relay(1)
blocks = chain.empty_chain(440)
reward = blocks[0].coinbase.coin(0)
split = chain.spend([reward], [reward[2] // (COUNT + 101)] * (COUNT + 100))
blocks.append(chain.mine(blocks[-1], [split]))
assert ready() and save(blocks).returncode == 0

strangers = [Stranger(18000 + i) for i in range(2)]
for i, key in enumerate(["pool.key", "pool-1.key"]):
    flags = "--key", DIR / "net" / key, "--listen", 8500 + i, "--metrics", 8600 + i
    start_bridge(*flags, *node_rpc(9100 + i), label=f"pool-{i}")
    node(9100 + i, 8500 + i, options={"only": [f"127.0.0.1:{8500 + i}", f"{ADDRESS}:{18000 + i}"]})
start_bridge(*node_rpc(9102), label="plain")
node(9102, 8403)
for port in 9100, 9101, 9102:
    give(port, blocks)
    assert until(lambda: call(port, "getbestblockhash") == blocks[-1].hash, 30)
assert until(lambda: all(each.links for each in strangers), 30)
assert until(lambda: all("is connected" in output(x) for x in ("pool-0", "pool-1", "plain")), 30)
time.sleep(1)

secrets = [chain.spend([split.coin(i)], [split.values[i] - FEE]) for i in range(COUNT)]
for port in 9100, 9101:
    for tx in secrets:
        call(port, "sendrawtransaction", tx.raw.hex())
for i in range(2):
    assert until(lambda: metric(f"127.0.0.1:{8600 + i}", "mempool_transactions") == COUNT, 20)
until(lambda: len(call(9102, "getrawmempool")) == COUNT, 8)
held = relay_status(0)["mempool_transactions"]
public = metric(tomllib.loads(settings(0).read_text())["monitor"], "public_transactions")
spread = len(call(9102, "getrawmempool"))
assert not any(each.told_of() for each in strangers)
verdict(
    held == spread == 0,
    f"the nodes told their strangers of none of {COUNT}. A relay holds {held}, {public:.0f} of them"
    f" as public, and a plain client's node has {spread}",
)
