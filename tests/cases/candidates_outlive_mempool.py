#!/usr/bin/python3
"""Transactions sent ahead must not make a relay's memory grow far beyond its mempool's 64 MB (C22).

Two real bridges. One pool's node announces 40,000 small transactions. The other's then announces
1.2 GB of transactions of 390 KB, whose inputs the relay does not know. With `--control` the
first pool's node announces nothing.
"""
import os
import time
from types import SimpleNamespace

from kit import chain
from kit.harness import CONTROL, ROSTER, output, sha2, start, until, verdict
from kit.mempool_node import STRANGERS, MempoolNode
from kit.meters import child, mb, submit_all
from kit.sessions import metric, pool_key, start_network
from kit.wire import u32, u64


SMALL, LARGE = 40_000, 3000


def transaction(size: int) -> tuple[bytes, bytes]:
    raw = (
        u32(2)
        + b"\1"
        + os.urandom(32)
        + u32(0)
        + b"\0"
        + b"\xff" * 4
        + b"\1"
        + u64(0)
        + chain.sized(b"\x6a" + bytes(size))
        + u32(0)
    )
    return sha2(raw), raw


class Announcer(MempoolNode):
    def announce(self, txs: list[tuple[bytes, bytes]]) -> None:
        self.broadcast([SimpleNamespace(txid=txid, raw=raw) for txid, raw in txs])
        assert until(lambda: not self.unread, 30)
        self.mempool.clear()
        self.heard.clear()


def pool(n: int) -> Announcer:
    node = Announcer(9000 + n, STRANGERS)
    node.follows = False
    start(
        f"pool-{n}",
        "tessera-client",
        "bridge",
        "--roster",
        ROSTER,
        "--key",
        pool_key(n),
        "--listen",
        8500 + n,
        "--relays-only",
        *node.flags,
    )
    assert until(lambda: "fresh" in output(f"pool-{n}"), 10)
    node.connect(8500 + n)
    assert until(lambda: node.links, 5)
    return node


slow = [child(each, "tessera-slow") for each in start_network()]
submit_all(chain.empty_chain(3))
ordinary, other = pool(0), pool(1)
time.sleep(1)
for _ in range(0 if CONTROL else SMALL // 500):
    ordinary.announce([transaction(150) for _ in range(500)])
    time.sleep(0.05)
time.sleep(1)
before, sizes = [mb(pid) for pid in slow], []
for batch in range(LARGE // 10):
    other.announce([transaction(390_000) for _ in range(10)])
    time.sleep(0.1)
    if batch % 50 == 49:
        sizes.append(max(mb(pid) - was for pid, was in zip(slow, before)))
time.sleep(5)
grown = max(mb(pid) - was for pid, was in zip(slow, before))
# Private transactions are no candidates, and would prove nothing.
public = int(metric(0, "public_transactions")[0].split()[-1])
assert CONTROL or public > SMALL / 2, public
verdict(
    grown < 400,
    (
        f"a slow path grew by {grown} MB, and has kept that for 5 s; after each 195 MB sent:"
        f" {sizes}. {[metric(i, 'mempool|public_trans') for i in range(2)]}"
    ),
)
