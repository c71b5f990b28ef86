#!/usr/bin/python3
"""A pool goes back to its node's template, by long poll and by ZeroMQ, when the node refuses the
tip of an instant template, or still lacks it after 5 s. No second
block is lent on top of one that the node has not validated.

With REFUSAL=duplicate, the node answers as bcoin does for a block that it has discarded before.
"""
# Variant: REFUSAL=bad-txns
# Variant: REFUSAL=duplicate
import os

from kit.bridges import call, save
from kit.chain import empty_chain
from kit.harness import GENESIS, bridge, output, until, verdict
from kit.pools import MiningNode, long_poll, subscribe, template, thread, work_of

REFUSAL = os.environ.get("REFUSAL")
node, polled, notified = MiningNode(9000), [], []
bridge(*node.flags, "--zmq", 8405, "--instant-templates")
subscribe(8405, lambda topic, _: topic == "hashblock" and notified.append(work_of(template(8404))))
long_poll(8404, lambda job: polled.append(work_of(job)))
first, second = empty_chain(2)
old, instant = (GENESIS, "full"), (first.hash, "empty")

node.may_validate.clear()
thread(save, [first])
assert until(lambda: polled == [old, instant] and notified == [instant], 20), (polled, notified)
if REFUSAL:
    node.refusal = f"rejected: {REFUSAL}"
    node.may_validate.set()
    until(lambda: polled[-1] == old, 10)
assert save([second]).returncode == 0
until(lambda: polled[-1] == old and len(notified) == 3, 15)
reason = "a node refuses the block" if REFUSAL else "no node has the block yet"
verdict(
    polled == [old, instant, old]
    and notified == [instant, old, old]
    and call(8404, "getbestblockhash") == GENESIS
    and reason in output("bridge"),
    f"long polls brought {polled}, and notices {notified}",
)
