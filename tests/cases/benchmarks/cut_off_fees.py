"""The fees that a cut-off pool could mine, as a share of a connected pool's, with full blocks.

Its bcoin has only the bridge as a peer, and starts with an empty mempool. The bridge reaches only a
neighbour, or with --hidden only by its hidden address. Two other pools hear each transaction at
once. Those come at --demand times the capacity, with lognormal fees, and one in four spends the one
before. Both pools are credited with the best block that their transactions allow, twice a second.
"""
import argparse
import heapq
import random
import threading
import time

from kit import chain, neighbours
from kit.bridges import call, give, node, node_rpc, save, start_bridge
from kit.harness import DIR, init, output, ready, relay, state, until
from kit.mempool_node import STRANGERS, MempoolNode
from kit.mock_node import ForkingNode
from kit.pools import background
from kit.wire import follow

flags = argparse.ArgumentParser(
    description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
)
flags.add_argument("--blocks", type=int, default=10)
flags.add_argument("--demand", type=float, default=1.3)
flags.add_argument("--interval", type=float, default=30, help="seconds, on average")
flags.add_argument("--hidden", action="store_true")
flags.add_argument("--validator", action="store_true", help="the relays take the pools' word")
flags.add_argument("--seed", type=int, default=1)
ASKED = flags.parse_args()
CAPACITY = 7000  # One input and two outputs: 1.56 MB, and 98% of the weight.
random.seed(ASKED.seed)
gaps = [random.expovariate(1 / ASKED.interval) for _ in range(ASKED.blocks)]

init(pools=3)
for i in range(2):
    ASKED.validator and ForkingNode(i)
    relay(i)
blocks, coins = chain.empty_chain(440), []
for rewards in blocks[:12], blocks[12:24]:
    splits = [chain.spend([b.coinbase.coin(0)], [2 * 10**6] * 2400) for b in rewards]
    blocks.append(chain.mine(blocks[-1], splits))
    coins += [split.coin(i) for split in splits for i in range(2400)]
assert ready() and save(blocks).returncode == 0
others = [MempoolNode(9200 + i, STRANGERS) for i in range(2)]
for i, other in enumerate(others):
    words = "--key", DIR / f"net/pool-{i + 1}.key", "--listen", 8500 + i
    start_bridge(*words, *other.flags, label=f"other-{i}")
    other.connect(8500 + i)
if ASKED.hidden:
    way = "--hidden-bind", "127.0.3.1", "--relays-only", "--trust-node-blocks"
else:
    way = "--neighbour", "127.0.1.1:8405"
    follow("server", "--bind", "127.0.1.1", "--serve", "127.0.1.1:8405")
    assert until(lambda: state("server") == "fresh", 8)
node(9100, 8403, backend="native")
give(9100, blocks)
start_bridge("--key", DIR / "net/pool.key", "--bind", "127.0.2.1", *way, *node_rpc(9100))
assert until(lambda: "is connected" in output("bridge"), 30)
neighbours.cut("127.0.2.1", neighbours.RELAYS)
assert until(lambda: f"route: {'hidden' if ASKED.hidden else 'neighbours'}" in output("bridge"), 20)
waiting, lock, tip = {}, threading.Lock(), blocks[-1]


def send(count, scale=1.0):
    made = []
    for i in range(count):
        coin = made[-1].coin(0) if i % 4 == 1 else coins.pop()
        fee = min(int(300 + 1500 * scale * random.lognormvariate(0, 1)), coin[2] // 4)
        made.append(tx := chain.spend([coin], [(coin[2] - fee) // 2] * 2))
        with lock:
            waiting[tx.txid] = tx, coin[0], fee, time.monotonic()
    for other in others:
        other.broadcast(made)


def keep_sending():
    due = time.monotonic()
    while True:
        due += 20 * ASKED.interval / (ASKED.demand * CAPACITY)
        time.sleep(max(0, due - time.monotonic()))
        send(20)


def best_of(everything, is_known):
    """The best of those whose parent is in, as bcoin chooses."""
    heap, children, chosen = [], {}, {}
    for txid, (_, parent, fee, _) in everything.items():
        if is_known(txid):
            (children.setdefault(parent, []) if parent in everything else heap).append((-fee, txid))
    heapq.heapify(heap)
    while heap and len(chosen) < CAPACITY:
        fee, txid = heapq.heappop(heap)
        chosen[txid] = -fee
        for child in children.get(txid, ()):
            heapq.heappush(heap, child)
    return chosen


def sample():
    with lock:
        everything = dict(waiting)
    has = {bytes.fromhex(txid)[::-1] for txid in call(9100, "getrawmempool")}
    return [sum(best_of(everything, knows).values()) for knows in (has.__contains__, bool)]


for _ in range(7 if ASKED.demand > 1 else 0):
    send(2000, 0.3)
background(keep_sending)
totals = [0, 0]
for gap in gaps:
    end, samples = time.monotonic() + gap, [sample()]
    while time.monotonic() < end:
        time.sleep(0.5)
        samples.append(sample())
    own, connected = map(sum, zip(*samples))
    first, last = (f"{a / max(b, 1):.0%}" for a, b in (samples[0], samples[-1]))
    print(f"{gap:4.0f} s: {first} at first, {last} at last, {own / connected:.0%} on average")
    if gap in gaps[5:]:
        totals = [totals[0] + own, totals[1] + connected]
    with lock:
        seen_by = time.monotonic() - min(gap, random.uniform(0, ASKED.interval / 6))
        mined = [waiting.pop(t)[0] for t in best_of(waiting, lambda t: waiting[t][3] < seen_by)]
    tip = chain.mine(tip, mined)
    assert save([tip]).returncode == 0
    assert until(lambda: call(9100, "getbestblockhash") == tip.hash, 60)
    coins[:0] = [tx.coin(1) for tx in mined]
    print(f"      a block of {len(tip.raw)} bytes", flush=True)
assert "is disconnected" not in output("bridge")
print(f"after five blocks: {totals[0] / max(totals[1], 1):.1%} of a connected pool's fees")
