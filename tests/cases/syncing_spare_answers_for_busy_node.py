#!/usr/bin/python3
"""A spare that cannot make a template must not hide the first node's answer.

The spare is still syncing (Bitcoin Core's -10). The first node is silent for 3.5 s, as over a full
block or a flush, and then answers. With --control there is no spare. With --old-work the spare
gives templates on its old tip.
"""
# Variant: --old-work
import sys
import time

from kit.bridges import save
from kit.chain import empty_chain
from kit.harness import CONTROL, bridge, until, verdict
from kit.pools import MiningNode, after, template


class Syncing(MiningNode):
    def answer(self, method, params):
        if method == "getblocktemplate" and "--old-work" not in sys.argv:
            return None, {"code": -10, "message": "Bitcoin Core is in initial sync"}
        if method == "submitblock":
            return "inconclusive", None
        return super().answer(method, params)


first, spare = MiningNode(9000), Syncing(9001)
bridge(*first.flags, *(() if CONTROL else spare.flags))
assert save(empty_chain(5)).returncode == 0
assert until(lambda: template(8404).get("height") == 6, 10)
time.sleep(2)
first.may_answer.clear()
after(3.5, first.may_answer.set)
job = template(8404)
verdict(job.get("height") == 6, f"the pool got {job.get('height', job)}")
