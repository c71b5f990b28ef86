#!/usr/bin/python3
"""A pool's bcoin has only its bridge as a peer, and the bridge only a neighbour. Before each of six
blocks, the node must have 80% of the fees that a connected pool's could mine next. It gets no
transaction that the other pools keep private.

With FORGED=1 the relays take the pools' word, and some transactions have a bad signature or pay out
too much. None of those may be offered. With JUDGED=1 the node answers `testmempoolaccept`, and
not `gettxout`.
"""
# Variant: FORGED=1
# Variant: FORGED=1 JUDGED=1
import os
import random

from kit import chain, neighbours
from kit.bridges import call, give, node, node_rpc, save, start_bridge
from kit.harness import DIR, init, output, ready, relay, state, until, verdict
from kit.held_node import HeldNode
from kit.mempool_node import STRANGERS, MempoolNode, metric
from kit.mock_node import ForkingNode
from kit.wire import follow

FORGED, JUDGED = "FORGED" in os.environ, "JUDGED" in os.environ
CAPACITY, DEMAND = int(os.environ.get("CAPACITY", 40)), 1.3
random.seed(1)
init(pools=3)
for i in range(2):
    FORGED and ForkingNode(i)
    relay(i)
blocks = chain.empty_chain(440)
reward, count = blocks[0].coinbase.coin(0), 10 * CAPACITY
split = chain.spend([reward], [reward[2] // (count + 1)] * count)
blocks.append(chain.mine(blocks[-1], [split]))
coins, fees, forged = [split.coin(i) for i in range(count)], {}, set()
assert ready() and save(blocks).returncode == 0
follow("server", "--bind", "127.0.1.1", "--serve", "127.0.1.1:8405")
assert until(lambda: state("server") == "fresh", 8)

others = [MempoolNode(9200 + i, STRANGERS) for i in range(2)]
for i, other in enumerate(others):
    flags = "--key", DIR / f"net/pool-{i + 1}.key", "--listen", 8500 + i, "--send-all-transactions"
    start_bridge(*flags, *other.flags, label=f"other-{i}")
    other.connect(8500 + i)


def judge(method, params, result):
    if method == "testmempoolaccept":
        return [{"allowed": bytes.fromhex(params[0][0]) not in forged}]
    return None if method == "gettxout" else result


node(9100, 8403)
give(9100, blocks)
if JUDGED:
    HeldNode(9101, 9100).change = judge
flags = "--key", DIR / "net/pool.key", "--bind", "127.0.2.1", "--neighbour", "127.0.1.1:8405"
start_bridge(*flags, "--metrics", 8406, *node_rpc(9101 if JUDGED else 9100))
assert until(lambda: "is connected" in output("bridge"), 30)
neighbours.cut("127.0.2.1", neighbours.RELAYS)
assert until(lambda: "route: neighbours" in output("bridge"), 20)


def draw(with_forged):
    """One in four spends the one before."""
    made = []
    for i in range(int(DEMAND * CAPACITY)):
        coin, fee = made[-1].coin(0) if i % 4 == 1 else coins.pop(), random.randrange(500, 9000)
        is_forged = with_forged and i % 20 in (2, 3, 6, 7)
        value = coin[2] + (fee if is_forged and i % 2 else -fee)
        made.append(chain.spend([coin], [value], bad_signature=is_forged and i % 2 == 0))
        if is_forged:
            forged.add(made[-1].raw)
        else:
            waiting[made[-1].txid] = made[-1], coin[0]
            fees[made[-1].txid] = fee
    return made


def best_of(txids):
    """A block's worth, as bcoin chooses: the best of those whose parent is in."""
    chosen, left = {}, sorted(txids, key=fees.get, reverse=True)
    while len(chosen) < CAPACITY:
        ready = (t for t in left if waiting[t][1] in chosen or waiting[t][1] not in waiting)
        if (best := next(ready, None)) is None:
            break
        chosen[best] = fees[best]
        left.remove(best)
    return chosen


def share():
    has = {bytes.fromhex(txid)[::-1] for txid in call(9100, "getrawmempool")}
    return sum(best_of(has & set(waiting)).values()) / sum(best_of(waiting).values())


secret, waiting, shares, tip = chain.spend([coins.pop()], [1000]), {}, [], blocks[-1]
for other in others:
    other.send(other.links[0], "tx", secret.raw)
for turn in range(6):
    made = draw(FORGED and turn == 0)
    for other in others:
        other.broadcast(made)
    until(lambda: share() == 1, 15)
    shares.append(round(share(), 2))
    tip = chain.mine(tip, [waiting.pop(txid)[0] for txid in best_of(waiting)])
    assert save([tip]).returncode == 0
    assert until(lambda: call(9100, "getbestblockhash") == tip.hash, 20)
offered = metric("127.0.0.1:8406", "transactions_offered")
verdict(
    min(shares) >= 0.8
    and offered <= len(fees)
    and "is disconnected" not in output("bridge")
    and secret.txid[::-1].hex() not in call(9100, "getrawmempool"),
    f"the node had these shares of the fees: {shares}; offered {offered} of {len(fees)} valid",
)
