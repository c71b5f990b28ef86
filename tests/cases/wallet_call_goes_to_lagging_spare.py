#!/usr/bin/python3
"""A silent node gives way to one with a worse tip only after 10 s.

The spare is 20 blocks behind. The first node is silent for 6 s, and after 3.5 s the pool makes two
calls, of which one is a wallet's. --control: the first node is not silent.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from kit.bridges import call, save
from kit.chain import empty_chain
from kit.harness import CONTROL, bridge, until, verdict
from kit.pools import MiningNode, after, template

first, spare, blocks = MiningNode(9000), MiningNode(9001), empty_chain(25)
spare.chain += [block.hash for block in blocks[:5]]
spare.may_validate.clear()
bridge(*first.flags, *spare.flags)
assert save(blocks).returncode == 0 and until(lambda: template(8404)["height"] == 26, 20)
time.sleep(6)
if not CONTROL:
    first.may_answer.clear()
    after(6, first.may_answer.set)
time.sleep(3.5)
methods = "getrawtransaction", "gettransaction"
ports = dict(zip(methods, ThreadPoolExecutor().map(lambda method: call(8404, method), methods)))
verdict(set(ports.values()) == {9000}, f"the calls were answered by the nodes at {ports}")
