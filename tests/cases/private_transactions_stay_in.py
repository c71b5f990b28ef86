#!/usr/bin/python3
"""What a pool's node has told to no stranger goes to the relays only by a flag, and then as
private, so that it reaches no other client. The node announces all of it to the bridge.

The node has no other peer. --blocks-only: it has two that take no transactions. --public: it has
two that do. --second-node: it is only a peer of the bridge, and the node of
--node-rpc has strangers. Any other flag is the bridge's.
"""
# Variant: --blocks-only
# Variant: --blocks-only --send-all-transactions
# Variant: --public
# Variant: --second-node --ask-for-transactions
import sys
import time
import tomllib

from kit import chain
from kit.bridges import relay_status, save
from kit.harness import DIR, bridge, settings, until, verdict
from kit.mempool_node import STRANGERS, MempoolNode, metric

COUNT, PUBLIC, ALL = 40, "--public" in sys.argv, "--send-all-transactions" in sys.argv
BLOCKS_ONLY = "--blocks-only" in sys.argv
peers = [{**each, "relaytxes": PUBLIC} for each in STRANGERS] * (PUBLIC or BLOCKS_ONLY)
node = MempoolNode(9000, peers)
by_rpc = MempoolNode(9001, STRANGERS) if "--second-node" in sys.argv else node
flags = "--key", DIR / "net/pool.key", "--metrics", 8406, *by_rpc.flags
bridge(*flags, *[flag for flag in sys.argv[1:] if flag.endswith("-transactions")])
blocks = chain.empty_chain(100 + COUNT)
assert save(blocks).returncode == 0
node.connect()
assert until(lambda: node.tip() == blocks[-1].hash, 30)
coinbases = [block.coinbase for block in blocks[:COUNT]]
node.broadcast([chain.spend([each.coin(0)], [each.values[0] - 50_000]) for each in coinbases])
assert until(lambda: metric("127.0.0.1:8406", "mempool_transactions") == COUNT, 20)


def seen():
    relay = tomllib.loads(settings(0).read_text())["monitor"]
    held = relay_status(0)["mempool_transactions"]
    return metric("127.0.0.1:8406", "sent_ahead"), held, metric(relay, "public_transactions")


expected = COUNT * (PUBLIC or ALL), COUNT * (PUBLIC or ALL), COUNT * PUBLIC
until(lambda: seen() == expected, 15)
time.sleep(2)
verdict(seen() == expected, "%d were sent, a relay holds %d, and %d are public" % seen())
