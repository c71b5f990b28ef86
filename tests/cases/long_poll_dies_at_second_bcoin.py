#!/usr/bin/python3
"""With several nodes, a long poll still brings work on each new tip. Of two bcoins the first is
killed, and three blocks follow. With --control both go on running.

With --no-fault neither stops: the second is merely the first to have two blocks, and the last to
have the next three.
"""
# Variant: --no-fault
import sys
import time

from kit.bridges import call, give, node, node_rpc, save, stop
from kit.chain import empty_chain
from kit.harness import CONTROL, bridge, until, verdict
from kit.pools import background, template

NO_FAULT = "--no-fault" in sys.argv
first = node(9000)
node(9001)
bridge(*node_rpc(9000), "--node-rpc", "http://127.0.0.1:9001")
jobs, blocks = [template(8404)], empty_chain(5)


def poll():
    while True:
        job = template(8404, longpollid=jobs[-1]["longpollid"])
        jobs.extend([job] if "height" in job else [])
        time.sleep(1)  # It hands the work out.


background(poll)
time.sleep(0.5)
give(9001 if NO_FAULT and not CONTROL else 9000, blocks[:2])
assert until(lambda: jobs[-1]["height"] == 3, 5)
for block in blocks[:2]:
    assert save([block]).returncode == 0
    time.sleep(0.2)
time.sleep(2)
if not NO_FAULT and not CONTROL:
    stop(first)
    time.sleep(2)

for block in blocks[2:]:
    if NO_FAULT:
        give(9000, [block])
    time.sleep(1.5)
    assert save([block]).returncode == 0
    assert until(lambda: call(9001, "getbestblockhash") == block.hash, 10)
verdict(
    until(lambda: jobs[-1]["height"] == 6, 25),
    f"work is due for height 6, and long polls brought {[j['height'] for j in jobs]}",
)
