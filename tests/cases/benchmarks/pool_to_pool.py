"""Times a block from one pool's `submitblock` until the other pool's software can mine on it.

Two relays and two bridges. Pool A reaches only relay 0 and pool B only relay 1, so each block
crosses the mesh. Each pool has a stand-in node, which announces the transactions that go ahead.
Prints the median and the worst, in ms, until:

  hashblock  B's ZeroMQ subscriber has the hash
  rawblock   it has the block
  node       B's node has every byte, by whichever way was first
  template   B's long poll through its bridge has a template on the block
"""
import argparse
import gc
import http.client
import json
import random
import socket
import statistics
import sys
import threading
import time

from kit import chain
from kit.bridges import save
from kit.disks import SLOW, slow_syncs
from kit.harness import (
    DIR,
    ROSTER,
    init,
    move_relays_to,
    output,
    ready,
    relay,
    rpc_body,
    settings,
    sh,
    sha2,
    start,
    until,
)
from kit.peer_node import PeerNode, count
from kit.pools import MiningNode, long_poll, subscribe, thread
from kit.traffic import funded_chain

flags = argparse.ArgumentParser(
    description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
)
flags.add_argument("--ahead", type=float, nargs="+", default=[100, 98, 0], help="percent, by row")
flags.add_argument("--blocks", type=int, default=7, help="in each row")
flags.add_argument("--bytes", type=int, default=1_500_000)
flags.add_argument("--sync-ms", type=int, default=0, help="added to each fsync")
flags.add_argument("--validator-ms", type=int, help="relays ask a validator that takes so long")
flags.add_argument("--node-ms", type=int, default=0, help="a pool's node takes so long")
flags.add_argument("--instant-templates", action="store_true")
ASKED, COLUMNS = flags.parse_args(), ["hashblock", "rawblock", "B node", "template"]
MINED, PUBLISHED, SEEN, NEWS = {}, {}, {}, threading.Condition()


def note(what, block):
    SEEN.setdefault((what, block), time.monotonic())
    with NEWS:
        NEWS.notify_all()


class SlowNode(MiningNode):
    """It takes `ms` over a large block, and decodes only the header."""

    def __init__(self, name, port, ms):
        self.name, self.ms, self.peer, self.busy = name, ms, Peer(self), threading.Lock()
        super().__init__(port)

    def submit(self, header):
        note(f"{self.name} node", block := sha2(header)[::-1].hex())
        with self.busy:
            if block not in self.chain and len(MINED[block]) > 1000 and self.ms:
                time.sleep(self.ms / 1000)
            verdict = super().submit(header)
        self.peer.take(MINED[block])
        note(f"{self.name} valid", block)
        return verdict

    def answer(self, method, params):
        if method == "getrawtransaction":
            return self.peer.txs.pop(bytes.fromhex(params[0])[::-1]).hex(), None
        return super().answer(method, params)


class Peer(PeerNode):
    def __init__(self, node):
        super().__init__()
        self.node, self.txs = node, {}

    def handle(self, link, command, payload):
        if command == "block":
            return thread(self.node.submit, payload[:80])
        super().handle(link, command, payload)
        self.heard.clear()

    def announce(self, txs):
        self.txs.update({tx.txid: tx.raw for tx in txs})
        listed = b"".join(chain.u32(1) + tx.txid for tx in txs)
        self.send(self.links[0], "inv", count(len(txs)) + listed)


def on_published(topic, body):
    if topic == "hashblock":
        note(topic, body.hex())
    if topic == "rawblock":
        note(topic, block := sha2(body[:80])[::-1].hex())
        PUBLISHED[block] = body


def start_relays(env):
    init(pools=2)
    move_relays_to("10.8.0.1", "10.8.1.1")
    sh("nft 'add table ip far; add chain ip far in { type filter hook input priority 0; }'")
    for i in range(2):
        if ASKED.validator_ms is not None:
            SlowNode(f"validator-{i}", 9000 + i, ASKED.validator_ms)
            with open(settings(i), "a") as file:
                file.write(f'[validator]\nurl = "http://127.0.0.1:{9000 + i}"\n')
        relay(i, env=env)
        sh(f"ip addr add 10.7.{i}.1/32 dev lo")
        sh(f"nft add rule ip far in ip saddr 10.7.{i}.1 ip daddr 10.8.{1 - i}.1 drop")
    assert ready()


def start_pool(i, prefix, env):
    node = SlowNode("AB"[i], 9100 + i, ASKED.node_ms)
    for block in prefix:
        node.submit(block.raw[:80])
    words = ["--state", DIR / f"state-{i}", "--key", DIR / "net" / ["pool.key", "pool-1.key"][i]]
    words += ["--bind", f"10.7.{i}.1", "--listen", 8500 + i, "--rpc", 8600 + i, "--zmq", 8700 + i]
    words += [*node.flags, *["--instant-templates"] * ASKED.instant_templates]
    start(node.name, "tessera-client", "bridge", "--roster", ROSTER, *words, env=env)
    assert until(lambda: "fresh" in output(node.name), 15), output(node.name)
    node.peer.connect(8500 + i).setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    assert until(lambda: node.peer.links, 5)
    long_poll(8600 + i, lambda job: i == 1 and note("template", job["previousblockhash"]))
    return node


def time_block(nodes, tip, txs, percent):
    """Returns the block, and the columns' times."""
    block = chain.mine(tip, txs)
    MINED[block.hash], body = block.raw, rpc_body(block.raw).encode()
    ahead = random.Random(block.height).sample(range(len(txs)), round(len(txs) * percent / 100))
    for node in nodes:
        node.peer.announce([txs[i] for i in sorted(ahead)])
    until(lambda: not any(node.peer.txs for node in nodes), 10)
    time.sleep(2)
    (link := http.client.HTTPConnection("127.0.0.1", 8600)).connect()
    began = time.monotonic()
    link.request("POST", "/", body)
    assert json.loads(link.getresponse().read())["result"] is None
    steps = [(step, block.hash) for step in [*COLUMNS, "A valid", "B valid"]]
    with NEWS:
        assert NEWS.wait_for(lambda: all(step in SEEN for step in steps), 10)
    assert until(lambda: PUBLISHED.get(block.hash) == block.raw, 1)
    return block, [(SEEN[column, block.hash] - began) * 1000 for column in COLUMNS]


def main():
    prefix, rounds = funded_chain(102, ASKED.bytes)
    MINED.update({block.hash: block.raw for block in prefix})
    env = slow_syncs(ASKED.sync_ms / 1000)
    start_relays(env)
    assert save(prefix).returncode == 0
    nodes = [start_pool(i, prefix, env) for i in range(2)]
    subscribe(8701, on_published)
    SLOW.touch()
    gc.disable()
    sys.setswitchinterval(0.0002)
    tip, _ = time_block(nodes, prefix[-1], next(rounds), ASKED.ahead[0])
    print(f"{len(tip.raw)} bytes, {ASKED.blocks} blocks a row; ms, median / worst")
    print("ahead" + "".join(f"{column.split()[-1]:>18}" for column in COLUMNS))
    for percent in ASKED.ahead:
        rows = []
        for _ in range(ASKED.blocks):
            tip, times = time_block(nodes, tip, next(rounds), percent)
            rows.append(times)
        cells = [f"{statistics.median(times):.1f} / {max(times):.1f}" for times in zip(*rows)]
        print(f"{percent:4g}%" + "".join(f"{cell:>18}" for cell in cells), flush=True)


main()
