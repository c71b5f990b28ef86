#!/usr/bin/python3
"""The transactions of a template that passes through a pool's bridge leave only if the pool asks
for that. They then reach the relays once, and as private.
"""
# Variant: --send-templates
# Variant: --send-all-transactions
# Variant: --send-all-transactions --no-send-templates
# Variant: --send-all-transactions --send-templates=false
# Variant: --send-all-transactions --config
import re
import sys
import time

from kit import chain
from kit.bridges import relay_status, save
from kit.harness import DIR, bridge, settings, until, verdict
from kit.mempool_node import metric
from kit.pools import FEE, MiningNode, template

COUNT, FLAGS = 50, sys.argv[1:]
OFF = len(FLAGS) != 1
if "--config" in FLAGS:
    (DIR / "flags.toml").write_text("send_templates = false")
    FLAGS.append(str(DIR / "flags.toml"))
node = MiningNode(9000)
bridge("--key", DIR / "net/pool.key", "--metrics", 8406, *node.flags, *FLAGS)
blocks = chain.empty_chain(101)
coins = chain.spend([blocks[0].coinbase.coin(0)], [chain.COIN // 2] * COUNT)
assert save([*blocks, chain.mine(blocks[-1], [coins])]).returncode == 0
node.txs = [chain.spend([coins.coin(i)], [chain.COIN // 2 - FEE]) for i in range(COUNT)]
assert until(lambda: len(node.chain) == 103, 30)
assert all(len(template(8404)["transactions"]) == COUNT for _ in range(3))


def held():
    return [relay_status(i)["mempool_transactions"] for i in range(2)]


expected, relay = 0 if OFF else COUNT, re.search('monitor = "(.*)"', settings(0).read_text())[1]
time.sleep(1)
until(lambda: held() == [expected] * 2 and metric(relay, "prechecked") == expected, 10)
sent, public = metric("127.0.0.1:8406", "sent_ahead"), metric(relay, "public_transactions")
verdict(
    [*held(), sent, metric(relay, "prechecked")] == [expected] * 4 and public == 0,
    f"the bridge sent {sent}, the relays hold {held()}, and {public} are public",
)
