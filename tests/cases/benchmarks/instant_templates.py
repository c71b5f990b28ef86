"""What instant templates are worth.

  fees   Their share of the fees in bcoin's next template. Transactions of 1 KB come at --demand
         times the capacity, with lognormal fees. The rival's template is up to a sixth of an
         interval old, and bcoin is held up for a hundredth, besides its own time.
  delay  From the notice of a rival's block until a long poll has the last byte of a template, with
         a stand-in node. Two bridges get each block, and one of them is given no mempool.
"""
import argparse
import http.client
import json
import multiprocessing
import random
import signal
import statistics
import time
from base64 import b64encode

from kit.bridges import call, credentials, give, node, node_rpc, save, start_bridge
from kit.free_coins import Block, Coin, Lock, Tx, funded_chain, mine
from kit.harness import DIR, init, ready, relay, until
from kit.held_node import HeldNode
from kit.mempool_node import metric
from kit.mock_node import ForkingNode
from kit.pools import TERMS, MiningNode, background, subscribe, template, thread

flags = argparse.ArgumentParser(
    description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
)
flags.add_argument("what", choices=["fees", "delay"])
flags.add_argument("--blocks", type=int, default=20)
flags.add_argument("--demand", type=float, default=0.8)
flags.add_argument("--bytes", type=int, default=1_500_000, help="of a block, for the delay")
flags.add_argument("--shown", type=float, default=1, help="its share that a template has had")
flags.add_argument("--interval", type=float, default=30, help="seconds, on average")
flags.add_argument("--seed", type=int, default=1)
ASKED = flags.parse_args()
INTERVAL_S, CAPACITY = ASKED.interval, 990
RIVALS_AGE_S, NODE_S = INTERVAL_S / 6, INTERVAL_S / 100
random.seed(ASKED.seed)


def start_relays(**rules):
    init(pools=2, **rules)
    for i in range(2):
        ForkingNode(i)
        relay(i)
    assert ready()


def fees_of(job):
    return sum(tx["fee"] for tx in job["transactions"])


def measure_fees():
    start_relays()
    node(9100)
    held, blocks = HeldNode(9101, 9100), funded_chain(20_000)
    give(9100, blocks)
    assert save(blocks).returncode == 0
    start_bridge(
        "--key", DIR / "net/pool.key", "--rpc", 8404, *node_rpc(9101), "--instant-templates"
    )
    tip, waiting, sums = blocks[-1], {}, [0] * 4
    free, traffic = list(tip.coins), random.Random(ASKED.seed + 1)

    def send(scale=1.0):
        fee = int(1100 + 10_000 * scale * traffic.lognormvariate(0, 1))
        tx = Tx([free.pop(0)], fee, note=b"\x6a" + bytes(890))
        call(9100, "sendrawtransaction", tx.raw.hex())
        waiting[tx] = time.monotonic()

    def keep_sending():
        due = time.monotonic()
        while True:
            due += traffic.expovariate(ASKED.demand * CAPACITY / INTERVAL_S)
            time.sleep(max(0, due - time.monotonic()))
            send()

    for _ in range(3 * CAPACITY if ASKED.demand > 1 else 0):
        send(0.3)
    background(keep_sending)
    for _ in range(ASKED.blocks):
        template(8404)
        time.sleep(gap := random.expovariate(1 / INTERVAL_S))
        seen_by = time.monotonic() - min(gap, random.uniform(0, RIVALS_AGE_S))
        seen = [tx for tx, came in waiting.copy().items() if came < seen_by]
        tip = mine(tip, sorted(seen, key=lambda tx: -tx.fee)[:CAPACITY])
        held.may_validate.clear()
        known = {tx.id for tx in waiting.copy()}
        thread(save, [tip])
        assert until(lambda: call(8404, "getbestblockhash") == tip.hash, 10)
        sums[0] += fees_of(instant := template(8404))
        time.sleep(NODE_S)
        held.may_validate.set()
        assert until(lambda: call(9100, "getbestblockhash") == tip.hash, 10)
        assert until(lambda: "height" in template(9100), 10)
        job = template(9100)
        sums[1] += fees_of(job)
        sums[2] += sum(tx["fee"] for tx in job["transactions"] if tx["txid"] in known)
        sums[3] += sum(tx["fee"] for tx in instant["transactions"] if tx["txid"] in known)
        for tx in tip.txs:
            del waiting[tx]
            free.extend(tx.coins)
    print(f"demand {ASKED.demand}: {sums[0] / sums[1]:.1%} of the fees, over {ASKED.blocks} blocks")
    print(f"of those that had come when the rival was found: {sums[3] / sums[2]:.1%}")


class ListingNode(MiningNode):
    """Its template is the first half of its mempool."""

    takes_batches = True

    def __init__(self, port, is_listing):
        super().__init__(port)
        self.is_listing, self.mempool, self.read = is_listing, {}, set()

    def template(self, terms):
        return {**super().template(terms), "sizelimit": ASKED.bytes, "weightlimit": 16_000_000}

    def answer(self, method, params):
        if method == "getrawmempool":
            return list(self.mempool) * self.is_listing, None
        if method == "getmempoolentry":
            return {"vsize": 250, "fees": {"base": self.mempool[params[0]].fee / 10**8}}, None
        if method == "getrawtransaction":
            self.read.add(params[0])
            return self.mempool[params[0]].raw.hex(), None
        return super().answer(method, params)


def time_poll(port, pipe):
    """In a process of its own, which nothing else holds up."""
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    notices, buffer = {}, memoryview(bytearray(b"x" * 20_000_000))
    subscribe(port + 1, lambda _, body: notices.setdefault(body[:32].hex(), time.monotonic()))
    while True:
        terms = {**TERMS, "longpollid": pipe.recv()}
        link = http.client.HTTPConnection("127.0.0.1", port)
        body = json.dumps({"id": 1, "method": "getblocktemplate", "params": [terms]})
        link.request(
            "POST", "/", body, {"Authorization": "Basic " + b64encode(b"x:secret").decode()}
        )
        size, done = link.getresponse().readinto(buffer), time.monotonic()
        time.sleep(0.5)
        job = json.loads(bytes(buffer[:size]))["result"]
        pipe.send((1000 * (done - notices[job["previousblockhash"]]), len(job["transactions"])))


def measure_delay():
    start_relays(max_block_weight=0)
    pools, serial, tip = [], iter(range(10**9)), Block()
    for i, key in enumerate(["pool.key", "pool-1.key"]):
        port, stand_in = 8500 + 10 * i, ListingNode(9100 + i, is_listing=i == 0)
        words = "--rpc", port, "--zmq", port + 1, "--listen", port + 2, "--metrics", port + 3
        words += "--key", DIR / "net" / key, "--instant-templates", "--send-templates"
        # Otherwise an empty template waits up to 15 ms for the stand-in's word on the password.
        words += "--rpc-credentials", credentials()
        start_bridge(*words, *stand_in.flags, label=key)
        pipe, other_end = multiprocessing.Pipe()
        multiprocessing.Process(target=time_poll, args=(port, other_end), daemon=True).start()
        pools.append((port, stand_in, pipe, []))

    def draw():
        coin = Coin(next(serial).to_bytes(32, "little"), 0, 10**8, Lock(b"\x61" * 100 + b"\x51"))
        return Tx([coin], random.randrange(1000, 9000), [Lock()] * 4)

    count = ASKED.bytes // len(draw().raw) - 2
    txs = [draw() for _ in range(count)]
    for _ in range(ASKED.blocks):
        txs += [draw() for _ in range(count)]
        for port, stand_in, _, _ in pools:
            stand_in.txs = txs[: int(ASKED.shown * count) if stand_in.is_listing else count]
            stand_in.mempool = {tx.id: tx for tx in txs}
            template(port)
            stand_in.may_validate.clear()
        assert until(lambda: pools[0][1].read.issuperset(tx.id for tx in txs), 120)
        assert until(lambda: metric("127.0.0.1:8503", "template_candidates") == len(txs), 120)
        for _, _, pipe, _ in pools:
            pipe.send(tip.hash)
        time.sleep(1)
        tip, txs = mine(tip, txs[:count]), txs[count:]
        assert save([tip]).returncode == 0
        for _, _, pipe, times in pools:
            assert pipe.poll(20)
            times.append(pipe.recv())
        for _, stand_in, _, _ in pools:
            stand_in.may_validate.set()
            assert until(lambda: stand_in.chain[-1] == tip.hash, 10)
    for kind, (*_, times) in zip(["filled", "empty"], pools):
        ms, sizes = zip(*times)
        print(f"{kind}: median {statistics.median(ms):.1f} ms, worst {max(ms):.1f};", end=" ")
        print(f"at least {min(sizes)} transactions, above blocks of {len(tip.raw)} bytes")
    later = sorted(round(a[0] - b[0], 1) for a, b in zip(pools[0][3], pools[1][3]))
    print(f"filled is later by a median of {statistics.median(later):.1f} ms: {later}")


measure_fees() if ASKED.what == "fees" else measure_delay()
