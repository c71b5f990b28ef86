#!/usr/bin/python3
"""A relay whose node has pruned a block must not take one peer's word on its witnesses (P5).

Relay 1's node takes anything, so that relay holds a block without its witnesses. Relay 2 holds the
true bytes, and is down when relay 0 starts to catch up. Relay 0 must wait for it, and then serve
the true bytes. With --nonce the block's only witness is the coinbase's, so the two votes tie, and
relay 3 must break that. With --control relay 1 holds the true bytes too.

With --down it does so as well, and the block is as with --nonce. Beside relay 1 alone, relay 0 sees
just what it sees beside a liar in validator_pruned_false_nonce. So it must wait and say why, until
one more holder is back. Relay 3 stays down.
"""
# Variant: --down
# Variant: --nonce
import sys
import time

from kit.chain import COIN, Block, Tx, empty_chain, mine, spend
from kit.harness import CONTROL, DIR, NEVER, ROSTER, init, ready, relay, start, until, verdict
from kit.mock_node import PruningNode
from kit.operators import headline, height, save, send, status, stop


def bare(tx, witness_bytes):
    return tx.raw[:4] + tx.raw[6 : -4 - witness_bytes] + tx.raw[-4:]


DOWN = "--down" in sys.argv
NONCE = DOWN or "--nonce" in sys.argv
RELAYS = 4 if NONCE else 3
init(RELAYS, witness_time=NEVER)
nodes = [PruningNode(i) for i in range(RELAYS)]
running = [relay(i) for i in range(RELAYS)]
assert ready(20, RELAYS)
save(main := empty_chain(3))
assert until(lambda: all(height(i) == 3 for i in range(RELAYS)), 10)
for process in running:
    stop(process)

payment = spend([main[0].coinbase.coin(0)], [COIN])
unsigned = bare(payment, len(payment.raw) - 84)
true = mine(main[-1], [Tx(payment.txid, unsigned, payment.values) if NONCE else payment])
stripped = Block(true.hash, true.height, true.raw[:81] + bare(true.coinbase, 34) + unsigned)
for i in range(1, RELAYS):
    block = stripped if i == 1 and not (CONTROL or DOWN) else true
    nodes[i].copy = block.raw
    alone = relay(i)
    assert until(lambda: height(i) == 4 or not send([block], timeout=1), 20)
    stop(alone)

nodes[0].chain.append(true.hash)
running = [relay(0)]
for i in range(1, 3 if DOWN else RELAYS):
    running.append(relay(i))
    time.sleep(3)
    if DOWN and i == 1:
        assert until(lambda: "too few peers agree" in str(status(0)), 10), headline(0)
        assert height(0) == 3
assert until(lambda: height(0) == 4 and status(0)["advertising"], 20), headline(0)
for process in running[1:]:
    stop(process)
start("follower", "tessera-client", "follow", "--roster", ROSTER, "--blocks", DIR / "blocks")


def served():
    return [file.read_bytes() for file in DIR.glob(f"blocks/{true.hash}.raw")]


verdict(
    until(lambda: served() == [true.raw], 15),
    f"relay 0 serves {[len(raw) for raw in served()]} bytes of a block of {len(true.raw)}",
)
