#!/usr/bin/python3
"""A call goes to the first node that is up and has the best tip, long polls included. The spare
node hangs, and the first restarts in 1 s while a long poll waits. The pool, which polls again after
an error, must then get work on the next blocks. With --control the first node does not restart.

With --behind the spare answers, but takes no more blocks.
"""
# Variant: --behind
import sys
import time

from kit.bridges import save
from kit.chain import empty_chain
from kit.door import Door
from kit.harness import CONTROL, bridge, until, verdict
from kit.pools import MiningNode, polled_jobs, template

first, spare = MiningNode(9000), MiningNode(9002)
door = Door(9001, first.port)
bridge(*door.flags, *spare.flags)
# The spare has the calls until the first has answered the bridge.
assert until(lambda: template(8404)["coinbaseaux"]["flags"] == f"{first.port}", 10)
jobs = polled_jobs(8404)
(spare.may_validate if "--behind" in sys.argv else spare.may_answer).clear()
time.sleep(4)
if not CONTROL:
    door.close()
    time.sleep(1)
    door.open()
time.sleep(3)

for block in empty_chain(3):
    assert save([block]).returncode == 0 and until(lambda: first.chain[-1] == block.hash, 10)
    time.sleep(1)
assert template(8404)["height"] == 4
verdict(
    until(lambda: jobs[-1]["height"] == 4, 25),
    f"the first node has work for height 4, and long polls brought {[j['height'] for j in jobs]}",
)
