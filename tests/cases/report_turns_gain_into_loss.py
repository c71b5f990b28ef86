#!/usr/bin/python3
"""`report` gives the lead of instant templates over the node. A pool has work on a block for 2 s
before its node, which then takes that block and the next from another peer in one go. With
--control the node takes only the first.
"""
import time

from kit.bridges import save
from kit.chain import empty_chain
from kit.harness import CONTROL, DIR, bridge, output, until, verdict
from kit.pools import MiningNode, long_poll, report, work_of

node, polled = MiningNode(9000), []
bridge(*node.flags, "--state", DIR / "state", "--instant-templates")
long_poll(8404, lambda job: polled.append(work_of(job)))
blocks = empty_chain(1 if CONTROL else 2)

node.may_validate.clear()
assert save(blocks[:1]).returncode == 0
assert until(lambda: polled[-1] == (blocks[0].hash, "empty"), 5)
time.sleep(2)
with node.moved:
    node.chain += [block.hash for block in blocks]
    node.moved.notify_all()
node.may_validate.set()
assert save(blocks).returncode == 0
assert until(lambda: report()["instant_templates"]["blocks"] == 1, 10)
assert "before a node got there" in output("bridge")

sums = report()["instant_templates"]
verdict(sums["ahead"] == 1 and sums["mean_lead_ms"] >= 2000, f"the report says {sums}")
