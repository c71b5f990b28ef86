#!/usr/bin/python3
"""A pool that mines nothing cannot hold deposits. Its node is the first to hear the blocks of
miners with no key, which are 20 of 50, and its bridge then crashes. An exchange that accepts those
miners must go on counting. One with the usual limit must hold throughout, and say why.

--control: a plain node's bridge has brought those blocks from the start.
"""
import time

from kit import chain
from kit.bridges import relay_height, start_bridge
from kit.deposits import Exchange, Pool, are_fresh, listed, network_at, start_relays
from kit.followers import Run
from kit.harness import CONTROL, known_bug, until, verdict
from kit.peer_node import PeerNode

listed(3, "large", "tiny")
start_relays(3)
large, tiny = Pool("large", "--bind", "127.1.0.1"), Pool("tiny", "--bind", "127.2.0.1")
assert are_fresh(large, tiny)
start_bridge("--bind", "127.3.0.1")
node = PeerNode()
node.connect(8403 if CONTROL else tiny.port + 1)


def mine(blocks, pause):
    for block in blocks:
        if block.height % 5 < 3:
            large.mine(block)
        node.take(block.raw)
        assert until(lambda: relay_height(0) == block.height, 10)
        time.sleep(pause)


blocks = chain.empty_chain(60)
mine(blocks[:50], 0.33)
exchange, usual = Exchange(51, "--hold-above-dark", 50), Run()
assert exchange.shows(20, safe_height=50, hold=None), exchange.risks()
tiny.process.kill()
if not CONTROL:
    assert until(lambda: not node.links, 10)
    node.connect(8403)
mine(blocks[50:], 2)
counts = exchange.shows(35, safe_height=60, hold=None, dark_mining_percent=0)
told = {(line["safe_height"], line["hold"]) for line in usual.of("risk") if line["hold"]}
holds = told == {(0, "unlisted_mining")} and usual.of("risk")[-1]["hold"]
unlisted = network_at(0)["unlisted_mining_percent"]
known_bug("operator-5513")  # A claim is lost now and then.
verdict(
    counts and holds and unlisted == 40,
    (exchange.risks()[-2:], told, unlisted),
    bounded=counts and holds and 40 <= unlisted < 50,
)
