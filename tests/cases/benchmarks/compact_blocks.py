"""Times the same blocks between bcoin nodes that peer directly, and through Tessera.

One pair of nodes peers by compact blocks in BIP 152's high-bandwidth mode. Their twins each have a
bridge to two relays as their only peer, and so has a third, with --instant-templates. All have the
same mempool. Each block goes both ways, one after the other, and the order alternates. Prints the
median and the worst, in ms, from `submitblock` until the other pool's long poll has a template.
"""
import argparse
import json
import random
import statistics
import time
from concurrent.futures import ThreadPoolExecutor

from kit import bridges, chain
from kit.bridges import call, give, node, node_rpc, post, save, start_bridge
from kit.harness import DIR, init, output, ready, relay, rpc_body, until
from kit.pools import long_poll
from kit.traffic import funded_chain

flags = argparse.ArgumentParser(
    description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
)
flags.add_argument("--blocks", type=int, default=5, help="after one that is not timed")
flags.add_argument("--bytes", type=int, default=1_500_000)
flags.add_argument("--known", type=float, default=98, help="percent that is in the mempools")
ASKED, NODES, SEEN = flags.parse_args(), range(9000, 9005), {}
# The port at which a block is submitted, and the one at which the template is awaited.
WAYS = {
    "compact blocks": (9000, 9001),
    "Tessera": (8602, 8603),
    "Tessera, instant templates": (8602, 8604),
}
# bcoin announces transactions every 5 s.
SETTLING_S = 7

prefix, rounds = funded_chain(452, ASKED.bytes)
init(pools=3)
relay(0)
relay(1)
assert ready() and save(prefix).returncode == 0
for i, key in enumerate(sorted((DIR / "net").glob("pool*.key")), 2):
    words = "--key", key, "--listen", 8500 + i, "--rpc", 8600 + i, *node_rpc(9000 + i)
    words += ("--send-all-transactions",)  # No node has a stranger as its peer.
    start_bridge(*words, *["--instant-templates"] * (i == 4), label=f"bridge-{i}")
bridges.NODE_JS = (
    bridges.NODE_JS.replace(
        "listen: false",
        "listen: rpc == 9000, host: '127.0.0.1', port: 8501, compact: true, blockMode: 1",
    )
    + "node.pool.on('packet', (packet) => packet.cmd.endsWith('block') && console.log(packet.cmd));"
)
for port in NODES:
    node(port, port - 500, backend="native")
give(9000, prefix)
assert until(lambda: all(call(port, "getblockcount") == len(prefix) for port in NODES), 120)
for _, port in WAYS.values():
    long_poll(
        port, lambda job, at=port: SEEN.setdefault((at, job["previousblockhash"]), time.monotonic())
    )


def fill_mempools(txs):
    calls = [{"id": 1, "method": "sendrawtransaction", "params": [tx.raw.hex()]} for tx in txs]
    with ThreadPoolExecutor(len(NODES)) as threads:
        list(threads.map(lambda port: post(port, json.dumps(calls)), NODES))
    assert until(lambda: all(call(p, "getmempoolinfo")["size"] == len(txs) for p in NODES), 120)
    time.sleep(SETTLING_S)


def send(block, entry):
    body, ends = rpc_body(block.raw), {way: end for way, (at, end) in WAYS.items() if at == entry}
    began = time.monotonic()
    assert json.loads(post(entry, body))["result"] is None
    assert until(lambda: all((end, block.hash) in SEEN for end in ends.values()), 60)
    for port in NODES[:2] if entry == NODES[0] else NODES[2:]:
        assert until(lambda: call(port, "getbestblockhash") == block.hash, 60)
    return {way: (SEEN[end, block.hash] - began) * 1000 for way, end in ends.items()}


tip, rows = prefix[-1], []
for number, txs in zip(range(1 + ASKED.blocks), rounds):
    fill_mempools(random.Random(number).sample(txs, round(len(txs) * ASKED.known / 100)))
    tip = chain.mine(tip, txs)
    first, second = (9000, 8602) if number % 2 else (8602, 9000)
    rows.append(send(tip, first) | send(tip, second))
assert output("node-9001").split()[-ASKED.blocks :] == ["cmpctblock"] * ASKED.blocks
print(f"{len(tip.raw)} bytes, {ASKED.blocks} blocks; ms, median / worst")
for way in WAYS:
    times = [row[way] for row in rows[1:]]
    print(f"{way:28}{statistics.median(times):7.0f} / {max(times):.0f}")
